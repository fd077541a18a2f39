# Bug 461: a solver that computes until its Python driver answers never ends after SIGTERM

State: fixed

Found by a model, trying to break the launcher's turns.

**Cause.** The driver gets a turn only while the solver sleeps. The launcher's [turns](../launch-turns.md) caused it.

**Fix.** The turns were undone.

**Cost.** Bugs 424 and 428 are as they were before the turns.

**Test.** `test_a_driver_answers_a_solver_that_works_meanwhile` in `tests/found/test_what_turns_cost_a_solver.py` failed before, and passes.
