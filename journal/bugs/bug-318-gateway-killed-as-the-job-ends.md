# Bug 318: a gateway that was killed as the job got SIGTERM stayed down, so the last steps weren't saved

State: fixed

A model saw it once, and another reproduced it, with the kill just before the signal and just after.

**Cause.** A supervisor that was ending started nothing. And a role that had just been started again had heard of no ranks, so it thought that nobody needed it.

**Fix.** A role that dies of a signal while it lingers is started again, within the same deadline. One that has been started again listens for 3 s before it concludes that it isn't needed.

**Cost.** SIGTERM to such a role takes up to 3 s more. SIGINT is as quick as before.

**Test.** `test_when_a_whole_job_is_signalled_the_roles_outlast_the_solver`, in `tests/system/test_ending.py`. Its two new cases failed before, and pass.
