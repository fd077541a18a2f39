# Bug 386: a replay of an old log gives the last step the effects of closing's commands

State: fixed

**The fix.** Such commands are [refused at the start](../fewer-options.md), unless `revise` accepts them. The tests are `test_a_replay_gives_no_step_the_effects_of_closing`, in `tests/upgrades/test_format_2.py`, and `test_what_format_2_cannot_repeat_exactly_is_refused_first`, in `tests/log/test_released.py`.

The rest of this page is about the earlier design, and tests that it names may have gone.

A model noted it while testing upgrades, and another reproduced it with release 8e7a9b2. The run regridded 0 times, and its replay once. That release's own replay did the same.

**Cause.** Formats 1 and 2 don't mark the outcomes of closing, so the last `apply` runs those commands. [Format 3 does](../closing-is-recorded.md).

**Why no fix is possible.** Take two runs with one command. In one the last `apply` runs it, and the solver closes at once. In the other `close()` runs it. Both outcomes have the same step and time.
The seal goes straight to the gateway and doesn't record how many commands had applied, while receipts go by the agent, so both outcomes may be saved after it. The logs are then the same,
and one replay must regrid and the other not. This is from reading that release's code. Refusing would end right replays too.

**Test.** `test_a_replay_gives_no_step_the_effects_of_closing`, in `tests/upgrades/test_format_2.py`, is expected to fail for that release's log, and passes for this one's.

**Since format 4,** [the end is an ordinary boundary](../the-last-boundary.md). This stays a limit of logs of formats 1 and 2.
