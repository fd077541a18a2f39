# Bug 1035: some of a subscription's updates are paid for twice

State: open

A model found it, when a change of timing made a test fail. Release cdf9a99a has the same rule.

**Cause.** News of steps is rare while nobody asks, so a gateway goes by its clock in asking the ranks for a later step (`Lanes._is_near`). With steps that vary by a fifth, about one such query in ten is answered a step early. It is then asked and charged again. No update is wrong or lost, and the work is real.

**Tried.** Asking a quarter of a step later, for a minute of updates at every tenth step in the simulator:

| Steps | Updates | Paid twice: now, and later | Late: now, and later |
|---|---|---|---|
| 10 ms | 600 | 20, 27 | 222, 301 |
| 20 ms | 308 | 9, 3 | 43, 118 |
| 100 ms | 63 | 10, 1 | 1, 1 |
| Uneven by half | 133 | 26, 5 | 4, 13 |

A late update is worse than a second bill, so that was dropped. The cure is for the ranks to hold a question until its step, which needs a new word in their ballot. A view that stands on the nodes is not asked for in this way.

**Test.** `test_no_update_is_billed_twice_where_steps_are_uneven`, in `tests/races/test_shared_topics.py`, is expected to fail. It takes a minute of updates, so luck can't pass it. Before that, a case of 20 updates stood for the bug, and it failed in 4 of 20 seeds.

Its expected failure began to pass when the budget and the lanes changed, and is now a plain case. Nobody fixed this bug or traced that, so it stays open, and no test shows it.

It failed again when the fast path stayed ready after every look. Of 30 runs of that test with other seeds and paces, 4 then failed, against 1 without that rule. The fast path now stays ready only where steps are long or share boundaries. The one run that still fails shows that the bug remains.
