# Bug 455: with two commands under a Python driver, a failed save gives status 0, or the slower is cut short

State: fixed

Found by a model, trying to break the launcher's turns.

**Cause.** The launcher's [turns](../launch-turns.md) caused it.

**Fix.** The turns were undone.

**Cost.** Bugs 424 and 428 are as they were before the turns.

**Test.** `test_a_failed_save_of_one_of_a_drivers_two_solvers_is_no_success` in `tests/found/test_what_turns_cost_a_solver.py` failed before, and passes.
