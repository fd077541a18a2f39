# Bug 405: behind `timeout --preserve-status`, a script's solver got a second SIGTERM at the limit

State: fixed

Found by a model, trying to break the fix of bug 346.

**Cause.** Only status 124 counted as the limit.

**Fix.** With that option, the script's death by SIGTERM does. A `timeout` that isn't the command itself, as behind `time`, is [bug 361](bug-361-second-sigterm-after-inner-timeout.md).

**Test.** A case in `tests/found/test_scripts_under_the_launcher.py`, which its finder saw fail.
