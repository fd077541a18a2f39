# Bug 457: a Python driver never reads its solver's last output after SIGTERM

State: fixed

Found by a model, trying to break the launcher's turns.

**Cause.** The launcher's [turns](../launch-turns.md) caused it.

**Fix.** The turns were undone.

**Cost.** Bugs 424 and 428 are as they were before the turns.

**Test.** `test_a_solvers_last_line_is_not_lost` in `tests/found/test_what_turns_cost_a_solver.py` failed before, and passes.
