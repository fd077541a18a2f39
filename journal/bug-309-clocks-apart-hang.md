# Bug 309: ranks whose clocks differ could hang as a timed schedule came due

State: partly fixed

Found by a model, following a lead from [bug 244](bug-244-timed-schedule-makes-ranks-meet.md), whose first fix caused it. Four ranks under MPICH waited for each other's files after each step, and one had a clock half a step behind. They hung at the schedule's moment.

**Cause.** Each rank decided by its own clock whether to wait for the reduction of model times. The one behind left MPI, which moves a reduction on only inside its calls, and waited for the others, who were waiting for it.

**Fix, with mpi4py.** A rank that is well short of the moment knows the result, so it has nothing to learn before it passes that on. The reduction is now made of messages to the ranks 1, 2, 4 and so on places ahead.
A rank that leaves sends all of them at once, and the others combine and forward as usual. Each of those then has the true minimum, or a time from a rank that is short, and both give the same decision.
This relies on MPI delivering 40 bytes with no further call by the sender. MPICH does so within one machine, which is all that was tried.

**Fix, for any communicator.** The reduction also finds the greatest time and the longest step. All ranks wait for it when a schedule is added, and work out from it how many boundaries may pass before they all wait again. If their clocks are equal they decide alike anyway,
so that is 1,024. Otherwise it is half of the steps that the foremost has left, and so every boundary near the moment. The step at which an action runs is as before.

**Left: C, Fortran, and a solver's own communicator that `overlaps`.** These offer reductions and no messages. The hang needs differing clocks, a wait outside MPI, and a surprise shortly before the moment: steps that more than double in length, or equal clocks that part.
With reductions alone, no rank can know that another has jumped without waiting for it. A send and a receive in `livesteer_comm` would close it, for programs that are built again. That was not tried.

**Test.** `tests/examples/test_clocks_apart.py`. Its case whose steps suddenly lengthen hangs with reductions, where it is expected to fail, and passes with messages on three and four ranks.

**Cost.** While such a schedule waits, a Python rank makes two MPI calls a step for each doubling of the ranks, where it made one. Ranks that drift meet once in 1,024 steps, or about ten times for each action if their clocks differ.
