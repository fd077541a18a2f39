# Bug 463: a saving solver behind `timeout` dies of SIGHUP when its Python driver ends

State: fixed

Found by a model, trying to break the launcher's turns.

**Cause.** The driver exits while the solver is stopped, and the kernel sends SIGHUP to the orphaned group. The launcher's [turns](../launch-turns.md) caused it.

**Fix.** The turns were undone.

**Cost.** Bugs 424 and 428 are as they were before the turns.

**Test.** `test_a_solver_saves_though_its_driver_ends_first` in `tests/found/test_what_turns_cost_a_solver.py` failed before, and passes.
