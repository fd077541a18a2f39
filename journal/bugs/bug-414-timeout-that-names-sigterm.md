# Bug 414: behind `timeout -s TERM`, a script's solver got a second SIGTERM at the limit

State: fixed

Found by a model, trying to break the launcher's fixes. The fix of bug 392 had caused it.

**Cause.** Any `--signal` was taken for another signal.

**Fix.** The options are parsed by `getopt`, and the signal's name is read.

**Test.** `tests/found/test_scripts_that_feed_or_time_their_solver.py`, which its finder saw fail.
