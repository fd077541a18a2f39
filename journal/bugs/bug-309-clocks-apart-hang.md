# Bug 309: ranks whose clocks differ could hang as a timed schedule came due

State: partly fixed

Found by a model, following a lead from [bug 244](bug-244-timed-schedule-makes-ranks-meet.md), whose first fix caused it. Four ranks under MPICH waited for each other's files after each step, and one had a clock half a step behind. They hung at the schedule's moment.

**Cause.** Each rank decided by its own clock whether to wait for the reduction of model times. The one behind left MPI, which moves a reduction on only inside its calls, and waited for the others, who were waiting for it.

**Fix, under MPI.** A rank that is well short of the moment knows the result, so it has nothing to learn before it passes that on. The reduction is now made of messages to the ranks 1, 2, 4 and so on places ahead.
A rank that leaves sends all of them at once, and the others combine and forward as usual. Each of those then has the true minimum, or a time from a rank that is short, and both give the same decision.
This relies on MPI delivering 40 bytes with no further call by the sender. MPICH does so within one machine, which is all that was tried.

**Fix, for any communicator.** The reduction also finds the greatest time and the longest step. All ranks wait for it when a schedule is added, and work out from it how many boundaries may pass before they all wait again. If their clocks are equal they decide alike anyway,
so that is 1,024. Otherwise it is half of the steps that the foremost has left, and so every boundary near the moment. The step at which an action runs is as before.

**C and Fortran** at first had only that second fix, and still hung if steps suddenly lengthened. With reductions alone, no rank can know that another has jumped without waiting for it.
Their MPI layers now give a function that posts a send or a receive, and share mpi4py's code. A communicator with none meets at every step, unless it `overlaps`, which promises that no rank needs another's calls.

**What stays.** A solver's own communicator that offers `Iallreduce` and says that it `overlaps` can still hang if steps suddenly lengthen. The manual now rules that out, but 8e7a9b2's did not plainly do so.
The case `quickening-reductions` stands in for it, and is expected to fail.

**Test.** `tests/rank/collectives/test_clocks_apart.py`, and the last of `tests/embed/test_apart.py`, which hung before.

**Cost.** While such a schedule waits, a rank makes two MPI calls a step for each doubling of the ranks, where it made one. Ranks that drift meet once in 1,024 steps, or about ten times for each action if their clocks differ.
