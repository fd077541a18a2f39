# Bug 461: a solver that computes until its Python driver answers never ends after SIGTERM

State: not reached

Found by a model, trying to break the launcher's turns.

**Cause.** The driver gets a turn only while the solver sleeps. The launcher's [turns](launch-turns.md) caused it. Withdrawing them is the fix to weigh first.

**Test.** `tests/found/test_what_turns_cost_a_solver.py` has a case that is expected to fail.
