# Bug 395: a trap that polled for its solver's end waited for good

State: fixed

Found by a model, trying to break the launcher's fixes. The fix of bug 353 had caused it.

**Cause.** The launcher adopts orphans in order to read their status, and never reaped them. To `kill -0`, a zombie lives.

**Fix.** It reads the status and reaps each at once.

**Test.** `test_a_trap_sees_its_solver_end` in `tests/found/test_scripts_under_the_launcher.py`, which its finder saw fail.
