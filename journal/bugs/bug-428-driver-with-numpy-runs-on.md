# Bug 428: a Python driver that imports NumPy, or sets a timeout, still runs on after SIGTERM

State: fixed. Scripts now go outside `livesteer run`: see [the rule](../launch-signals.md). The rest of this page is about the earlier design.

Found by a model, trying to break the fix of bug 424. With `shell=True, check=True`, a good save also gives status 1.

**Cause.** A driver is paused only if it has one thread, which blocks in a wait. NumPy starts threads, and a timeout polls.

**Tried, and undone.** Every Python driver was paused, however it waited, and served its solver in [turns](../launch-turns.md). That cut saves short with status 0, lost output and hung,
which is worse than this bug.

**Test.** `tests/found/test_python_driver_with_numpy_or_a_timeout.py` is expected to fail.
