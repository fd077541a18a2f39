# Bug 163: with no `agree`, commands outwaited their timeout

State: partly fixed

Found by a model, in the simulator. With steps of 320 and 400 ms on two ranks, a command took 21 to 38 s.

**Cause.** Ballots lengthened whenever any rank waited. If one rank is always the slowest, the others wait however long the
ballots are, and that costs the run nothing.

**Fix.** What the run has lost is the waiting of the rank that has waited least, so the ranks vote on that too. Ballots lengthen
only if it is over a tenth of the budget. They, and the holding of commands after a wait, go beyond 2.5 s only while it is over 60% of the
budget. It is charged as upkeep.

| Four ranks with steps of 30 to 300 ms, three seeds | Worst wait, s | Added, % |
|---|---|---|
| Before | 14 to 20 | 0.3 to 1.2 |
| Only the least wait counts; real ranks' hiccups then still gave 19 s | 8 to 16 | 1.6 to 2.1 |
| And each lengthening needs new waits | 3 to 6 | 3.3 to 6.9 |
| The least wait, and the limit of 2.5 s (chosen) | 6 | 1.9 to 2.5 |
| With no `start_minimum`, before and after | 19 | 5.1 to 7.1 |

With a quarter of that threshold, noise on busy cores still lengthened the ballots, and the tester's command took 18 s. In the one run since, it took 0.3 s.
The quarter still decides whether commands are spaced out: raising it there too let waits take 1.7% of the time, and `tests/rank/boundary/test_quiet.py` failed.
A ballot that is under way when steps grow longer still takes all its steps.

**Test.** `tests/races/test_drift.py`. The table is from `python -m experiments.speed.confirm_drift`.

**Left.** Where short ballots would cost over 3%, as in the last row, they stay long, and commands can outwait their timeout. A
rank that may be W steps ahead must know the decision W steps early, so no rule gives both. Ranks whose ballots block, with steps of 40 to 400 ms, lose 6.4% even at 65 steps, or 14 s. That test is marked as expected to
fail. It takes a communicator with no `start_minimum`, or drift that costs over 3% within 2.5 s. MPI has that call in Python, C and Fortran.

A short second ballot, for the entries that the first found on some ranks only, might take a stream's worst wait from two long ballots to one. It was not tried, since one is still over the timeout.

**Since [the budget is measured](../measured-budget.md#stated-limits),** what is left is a stated limit.
