# Bug 309: ranks whose clocks differ could hang as a timed schedule came due

State: partly fixed

Found by a model, following a lead from [bug 244](bug-244-timed-schedule-makes-ranks-meet.md), whose first fix caused it. Four ranks under MPICH waited for each other's files after each step, and one had a clock half a step behind. They hung at the schedule's moment.

**Cause.** Each rank decided by its own clock whether to wait for the reduction of model times. The one behind left MPI, which moves a reduction on only inside its calls, and waited for the others, who were waiting for it.

**Fix.** That reduction also finds the greatest time and the longest step. All ranks wait for it when a schedule is added, and work out from it how many boundaries may pass before they all wait again. If their clocks are equal they decide alike anyway,
so that is 1,024. Otherwise it is half of the steps that the foremost has left, and so every boundary near the moment. They work it out afresh whenever all happen to wait, as they do after a leap. The step at which an action runs is as before.

**Left.** The hang still needs differing clocks and a wait outside MPI, and now also a surprise: steps that more than double in length, or equal clocks that part, shortly before the moment. No rank can know that another has jumped without
waiting for it. Ranks with differing clocks could meet at every step, but that is bug 244 again for all whose clocks only round apart.

**Test.** `tests/examples/test_clocks_apart.py`. It hung for its 60 s without the fix. Its case whose steps suddenly lengthen is expected to fail.

**Cost.** Ranks that drift meet once in 1,024 steps while such a schedule waits, or about ten times for each action if their clocks differ.
