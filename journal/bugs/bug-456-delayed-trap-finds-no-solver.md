# Bug 456: a trap that is made to wait finds its solver gone

State: fixed

Found by a model, trying to break the launcher's turns.

**Cause.** Its `kill` then fails, so under `set -e` it copies nothing home. Under `set -m`, a trap that writes a stop file hangs. The launcher's [turns](../launch-turns.md) caused it.

**Fix.** The turns were undone.

**Cost.** Bugs 390 and 412 are as they were before the turns.

**Test.** `test_a_trap_that_tells_its_solver_goes_on_to_copy` in `tests/found/test_what_turns_cost_a_solver.py` failed before, and passes.
