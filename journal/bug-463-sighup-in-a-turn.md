# Bug 463: a saving solver behind `timeout` dies of SIGHUP when its Python driver ends

State: not reached

Found by a model, trying to break the launcher's turns.

**Cause.** The driver exits while the solver is stopped, and the kernel sends SIGHUP to the orphaned group. The launcher's [turns](launch-turns.md) caused it. Withdrawing them is the fix to weigh first.

**Test.** `tests/found/test_what_turns_cost_a_solver.py` has a case that is expected to fail.
