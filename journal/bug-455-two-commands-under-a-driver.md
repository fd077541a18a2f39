# Bug 455: with two commands under a Python driver, a failed save gives status 0, or the slower is cut short

State: not reached

Found by a model, trying to break the launcher's turns.

**Cause.** The launcher's [turns](launch-turns.md) caused it. Withdrawing them is the fix to weigh first.

**Test.** `tests/found/test_what_turns_cost_a_solver.py` has a case that is expected to fail.
