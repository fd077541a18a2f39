# Bug 2052: a stalled run's status has its last step beside an earlier step's time

State: fixed

A model listed it from the known issues. In the simulator, the status gave step 24 with the time of step 15.

**Cause.** Ranks show their step and time with the accounts, about twice a second. In a stall the step was brought up to date from a word on the node's board, which has no time beside it.

**Fix.** Each `publish` writes its step and time to the rank's own control block, with one store of 16 bytes. An agent reads them only when its ranks stall, and sends them as a pair. That now holds in both lanes, and for a run that is stalled with fresh frames.
While a run is stepping, its status can still be half a second old. Its step and time are then of one step. To report every step would make every node send at each tick, though nothing else has changed.

**Test.** Two cases of `test_the_status_of_a_stalled_run_has_its_last_step_with_that_steps_time`, in `tests/races/test_trouble.py`, failed before.

**Cost.** The store is in a native call that each step already made, and [can't be measured](../checks-by-default.md). A roster's member has one more number.
