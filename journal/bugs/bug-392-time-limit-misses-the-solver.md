# Bug 392: a solver that `timeout` hadn't reached ran on for good

State: fixed

Found by a model, trying to break the launcher's fixes. The fix of bug 346 had caused it.

**Cause.** Status 124 was taken as proof that every handler had been told.

**Fix.** It proves that only of `timeout`'s own group and what those have started, and only with neither `--foreground` nor `--signal`. The rest are told as usual.
A test then showed that a `timeout` which ended within the first poll wasn't recognised. Its name is now read before it is reaped.

**Test.** `test_a_solver_that_its_time_limit_missed_is_told` in `tests/found/test_scripts_under_the_launcher.py`, which its finder saw fail.
