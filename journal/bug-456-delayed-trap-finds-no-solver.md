# Bug 456: a trap that is made to wait finds its solver gone

State: not reached

Found by a model, trying to break the launcher's turns.

**Cause.** Its `kill` then fails, so under `set -e` it copies nothing home. Under `set -m`, a trap that writes a stop file hangs. The launcher's [turns](launch-turns.md) caused it. Withdrawing them is the fix to weigh first.

**Test.** `tests/found/test_what_turns_cost_a_solver.py` has a case that is expected to fail.
