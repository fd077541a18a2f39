# Bug 1522: five limits of release 8e48277's tests are missed

State: tried and failed

[A model's review](../review-last.md) put them back as expected failures, and another found that no known issue named them. Release cdf9a99a misses them too. None loses data or gives a wrong answer.

| The test asks | The system gives | Tried, or why it stays |
|---|---|---|
| 107 acks in 1.5 s while a step is stuck | 6 or 8, and 107 in 2.5 s | Acks beyond the budget wait until the step is known to be stuck. [107 calls of an untimed handler](../review-changed-tests.md#three-of-those-looked-at-again) could hold up all commands for minutes |
| No step takes 50 ms for a first burst of 15 ms calls | 60 ms | The call that passes the limit can't be timed before it has run, or stopped halfway ([bug 1004](bug-1004-one-request-lengthens-one-step.md)) |
| A client goes back to a gateway that pauses every second | It stays away for 6 s | With its wariness cut from 4 s to 0.25, the test still failed |
| A load of 1.25 times what fits is cut within 5 s | It may first owe 40 ms | With a quarter of that grace it passes, but `test_a_slow_spell_of_the_host_is_met_by_sharing_boundaries` then fails |
| A lone client's looks get 2% of the step | 1.975% | With half of the budget for fetching, not 0.4, it passes. That was not kept: it would take from every other request, for a fortieth of a point here |

Stalls are now [known sooner](../idle-agent.md), so the first limit is met in one of eight cases that we tried. Its test therefore allows 0.9 s, in which no stall can be known.

**Tests.** The cases that are marked with this number, in `tests/races/test_storms.py`, `test_dear_commands.py`, `test_doubts.py` and `test_accounts.py`, and in `tests/budget/test_controller.py`.
