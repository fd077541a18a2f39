# Bug 415: in `solver | tee >(gzip)`, gzip died with the solver's signal

State: fixed

Found by a model, trying to break the launcher's fixes. The fix of bug 400 had followed only standard output.

**Fix.** That of [bug 411](bug-411-only-the-feeder-is-told.md).

**Test.** `tests/found/test_scripts_that_feed_or_time_their_solver.py`, which its finder saw fail.
