# Bug 433: a forked child could run the loop, but its `close()` did nothing

State: fixed

A model noticed it while reading. Another ran a solver that attached, forked and stepped in the child: its queries and commands were served, but by the code, closing there takes none of the commands that wait.

**Cause.** So that a child which writes output can exit through the solver's `with`, closing does nothing in a child. Nothing kept that child from stepping.

**Fix.** `apply` raises `UsageError` in a child of the process that attached. Handing the run to the child was rejected: the parent can't know, and its own `with` would then close the run at step 0.

**Test.** `test_a_child_cannot_step_a_run_that_only_its_parent_can_close` in `tests/rank/test_odd_starts.py`, which failed before.

**Cost.** Such a solver must attach after it forks.
