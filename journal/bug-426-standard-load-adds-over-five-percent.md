# Bug 426: at 25 ms steps, the standard load adds over 5%

State: not reached

Found by a model, timing release 8e7a9b2 and commit 39d23fa by turns on the Desk, three times each. [Performance](../docs/performance.md#beside-the-last-release) has the figures.
Five of the six new runs were over 5%, and two of the release's six. The fix of bug 281 had brought the tuned case's waits back, but not its added time.

| % of step time | Release, tuned | Now | Release, ordinary | Now |
|---|---|---|---|---|
| Charged for upkeep | 0.3 | 0.6 to 0.7 | 0.3 to 0.4 | 0.7 to 0.8 |
| For commands | 0.2 | 0.5 to 0.6 | 0.2 | 0.6 |
| For frames | 0.9 to 1.2 | 1.5 to 1.6 | 0.2 | 0.2 |
| In all | 1.9 to 2.2 | 3.1 to 3.4 | 2.5 to 3.0 | 3.6 to 3.7 |
| The benchmark's `direct` | 2.1 to 3.2 | 3.8 to 4.6 | 2.2 to 3.6 | 3.1 to 3.4 |

**Cause.** Not traced. Upkeep has doubled and the cost of commands has trebled, presumably by the checks that other fixes added. In both releases the step grows by more than is charged, so the budget refuses nothing.
That gap may be what [bug 165](bug-165-traffic-not-charged.md) describes, and the bug shares its test: `test_queries_that_disturb_the_solver_more_than_their_price_are_held_to_the_budget` in `tests/races/test_beyond_the_budget.py`.

**Not tried.** Profiling the four commands a second, whose cost grew most, or earning a smaller share of the budget.
