# Bug 454: under a Python driver, a save to a pipe is cut short after SIGTERM

State: fixed

Found by a model, trying to break the launcher's turns.

**Cause.** Stopping the solver for its driver's turn shortens its writes, and `run` sets `PYTHONUNBUFFERED`. About 1 MB of 20 arrived, with status 0. A shell's `solver | gzip` lost part of a frame before the turns too. The launcher's [turns](../launch-turns.md) caused it.

**Fix.** The turns were undone.

**Cost.** Bugs 424 and 428 are as they were before the turns.

**Test.** `test_a_save_through_a_drivers_pipe_is_whole` in `tests/found/test_what_turns_cost_a_solver.py` failed before, and passes.
