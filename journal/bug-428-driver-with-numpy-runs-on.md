# Bug 428: a Python driver that imports NumPy, or sets a timeout, still ran on after SIGTERM

State: fixed

Found by a model, trying to break the fix of bug 424. With `shell=True, check=True`, a good save also gives status 1.

**Cause.** A driver was paused only if it had one thread, which blocked in a wait. NumPy starts threads, and a timeout polls.

**Fix.** How it waits no longer matters: see [launch-turns](launch-turns.md), which has the cost too.

**Test.** `tests/found/test_python_driver_with_numpy_or_a_timeout.py` failed before, and passes.
