# Bug 413: a solver behind a `timeout` in a subshell died of SIGHUP

State: fixed

Found by a model, trying to break the launcher's fixes. The fix of bug 389 had looked only at the group of the script's own child.

**Fix.** It looks at each process's group.

**Test.** `tests/found/test_scripts_that_feed_or_time_their_solver.py`, which its finder saw fail.
