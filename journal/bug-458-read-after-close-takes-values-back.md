# Bug 458: reading a field after `close()` takes a command's values out of the solver's array

State: not reached

Found by a model, trying to break the day's fixes in the ranks.

**Cause.** The fix of bug 276 caused it. `close()` doesn't clear the values that a handler's array covered, so a later fetch copies them back.

**Test.** `tests/found/test_handlers_arrays_on_resumes.py` has a case that is expected to fail.
