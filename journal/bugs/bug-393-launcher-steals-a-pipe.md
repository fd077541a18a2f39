# Bug 393: the launcher took half of what a solver wrote to `<(...)`

State: fixed

Found by a model, trying to break the launcher's fixes. The fix of bug 347 had caused it.

**Cause.** The launcher emptied any pipe that a paused script held for reading, though one of its commands was the reader.

**Fix.** It leaves a pipe alone if any of them holds it for reading.

**Test.** `test_a_consumer_gets_all_that_the_solver_saves` in `tests/found/test_scripts_under_the_launcher.py`, which its finder saw fail.
