# Bug 1867: A branch with `until_time` stands one step late if only `publish` is given the time

State: open

A model found it with a solver that calls `apply(step)`. The branch to time 30 stood at step 31, and its replies said so.

**Cause.** A run pauses inside `apply`, since commands must come before the solver's work on their effects. Such a solver says the step's time only after that call has returned.

**Fix.** None is possible for that solver, since `apply` can't know whether this step is the one. A guess from the last step's length would stand too early whenever a step is shorter, which gives the wrong map. A pause in `publish` would apply commands where no repeat can. A refusal would take away a branch whose maps by time are right. Giving `apply` the time cures it.

**Test.** `tests/past/test_branch_ends.py` has one that is expected to fail.

**Cost.** None.
