# Bug 324: a forked child's `sys.exit(0)` closed its parent's run

State: fixed

Found by a model, testing solvers that write output in a child. The exit left the `with` block, which sealed the log while the parent ran on.

**Fix.** Closing does nothing in another process than the one that attached, if the run is steered or has several ranks. That covers `finally` and `atexit` too.

**Test.** `test_a_child_that_has_written_output_does_not_end_the_run` in `tests/rank/test_odd_starts.py`, which its finder saw fail.
