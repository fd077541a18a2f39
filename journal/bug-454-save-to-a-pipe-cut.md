# Bug 454: under a Python driver, a save to a pipe is cut short after SIGTERM

State: not reached

Found by a model, trying to break the launcher's turns.

**Cause.** Stopping the solver for its driver's turn shortens its writes, and `run` sets `PYTHONUNBUFFERED`. About 1 MB of 20 arrived, with status 0. A shell's `solver | gzip` lost part of a frame before the turns too. The launcher's [turns](launch-turns.md) caused it. Withdrawing them is the fix to weigh first.

**Test.** `tests/found/test_what_turns_cost_a_solver.py` has a case that is expected to fail.
