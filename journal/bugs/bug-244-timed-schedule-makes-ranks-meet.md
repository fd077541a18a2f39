# Bug 244: a schedule that waits for a model time made ranks with no `agree` meet at every step

State: partly fixed

Found by a model, testing the fix of bug 59, which caused it. Ranks with costly steps in turn took 70% longer, and status said 1%.

**Cause.** The ranks reduced their model times at each boundary while such a schedule waited, and the wait wasn't charged.

**Fix.** Every rank still starts that reduction at each boundary. One whose own time is well short of the moment knows that the least is too, so it doesn't wait.
The decision is the same as before, whoever waits, so actions run at the same steps, on resumes and replays too, even if the step length jumps.

MPI works only inside its calls, so a rank that left could hold up one that waits. A rank therefore also waits if it is short by under 0.37 of its last step. That isn't a round
number, so that clocks which round apart don't fall on either side of it. Clocks that really differ did, which was [bug 309](bug-309-clocks-apart-hang.md).

This needs several reductions under way, which at first only mpi4py had.

| Communicator | Now |
|---|---|
| MPI, from C or Fortran | Each reduction gets a copy of the communicator's data, and so a request of its own. That is a new call, `livesteer_attach_copying`, since a new member of the struct would be garbage in programs that are already built |
| A solver's own, with `overlaps` | Its definition promises enough, so it is used |
| Any other | The ranks meet, as before. The wait of the rank that waits least is now upkeep, so status shows it and requests get less |

The time that a boundary takes to find that no action is due is charged too.

**Still open, and no fix is possible.** The last row. A rank whose clock has passed the moment must learn whether all have. A rank that is short can't know that, since its own view is the same whether or not another's clock has jumped.
So it must join the collective at every boundary, and in such a communicator joining is waiting.

**Rejected by thought.** Letting the ballot say when the moment is near makes the action late if the step length jumps, at a step that a replay wouldn't repeat. Letting ranks whose clocks have been equal
skip the reduction would mismatch their collectives on the day that the clocks part.

**Tests.** With real MPI, `tests/rank/collectives/test_agreement.py` for Python, and `tests/embed/test_apart.py`, in which a C rank and a Fortran rank never got through a boundary before the other without the fix.
In `tests/races/test_drift.py` the ranks lost 10% without it and under 5% with it. Where they must meet, status is within 1.5 points of the loss, and the 5% is expected to fail.

**Cost.** All ranks must give `apply` a time, or none of them, as in the release. A C or Fortran program must be built again to gain.

**Since [the budget is measured](../measured-budget.md#stated-limits),** what is left is a stated limit.
