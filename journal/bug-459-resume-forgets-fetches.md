# Bug 459: a resume forgets that the solver fetches a field, so a handler's new array ends otherwise

State: not reached

Found by a model, trying to break the day's fixes in the ranks.

**Cause.** The fixes of bugs 276, 429 and 444 caused it. Whether the solver has fetched a field decides what a command does, and is in neither checkpoint nor log.

**Test.** `tests/found/test_handlers_arrays_on_resumes.py` has a case that is expected to fail.
