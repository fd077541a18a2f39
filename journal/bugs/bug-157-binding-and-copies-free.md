# Bug 157: binding, declaring and static copies were not charged

State: partly fixed

Found by a model, testing the budget. They added 10 to 28%, mostly while status said 1 to 3%.

**Cause.** No account saw `set_rows`, bindings or declarations. Any waiting schedule made `looking` true at every step. Frames
beyond 75% of the income were forgiven.

**Fix.** All are timed. If the solver asks `looking`, binding counts towards the frame, the answers or the commands that were due,
and so is limited. Otherwise it is upkeep. A schedule that only sets parameters causes no looking. Frames beyond their share
become a loan, and no fresh ones are kept until that is repaid.

**Test.** `tests/races/test_accounts.py` and `tests/grant/test_grant.py`. The tester's cases added 0.3 ± 1.2% (a schedule), 4.6 ±
1.1% (a subscription), and 0.0 and 0.3% (static fields), outside the solver's own work.

**Left.** Nothing can be refused when the solver itself declares or binds. With 200 objects, one replaced at every fourth step of 25 ms, 14.5 ± 2.5% was added outside the solver's work, and status said 12.4% of the longer step.
Three loops over all objects were then taken out of deleting, comparing and a first binding, and objects that nothing has renewed now skip their trails. Together that gave 12.9 ± 0.6%, with 11.0 in status. They were not measured one by one. What remains, in µs a step:

| Part | Time |
|---|---|
| Visiting 200 objects at the boundary, with cold caches | 1,000 |
| Writing the whole list of objects, at 5.7 kB each | 420 |
| Searching the solver's variables for each new array, and watching it | 360 |
| Declaring, deleting and comparing | 270 |
| Samples for `close` | 110 |

Most of the first has since gone: objects tell the boundary when they have changed, and compiled code compares their reference counts. A change that went untold would leave stale bounds or arrays,
so the tests of the core and the C interface were run once with a check that no unvisited object had anything pending. [200 objects that merely exist](bug-164-short-steps-exceed-when-idle.md) now cost under 2% of such a step, where they cost over 4.
The case with replacements was not measured again, and its other parts would still be over 5%. Lending and releasing arrays are [now charged too](bug-426-standard-load-adds-over-five-percent.md).

While a schedule for a field waits, `looking` stays true, which is [bug 265](bug-265-distant-schedule-keeps-looking.md). The solver's own binding is an expected failure in `tests/races/test_beyond_the_budget.py`, and `tests/budget/test_upkeep.py` counts the calls that were taken out.

The testers' figures above are from when binding also counted towards the choice of lane, which it [no longer does](bug-281-tuned-case-loses-its-frames.md).

**Only speed work can help** with what is left. It is charged and shown, but no client causes it, and to refuse a solver's layout would give wrong answers.
