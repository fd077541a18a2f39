# Bug 458: reading a field after `close()` takes a command's values out of the solver's array

State: fixed

Found by a model, trying to break the day's fixes in the ranks.

**Cause.** The fix of bug 276 caused it. `close()` doesn't clear the values that a handler's array covered, so a later fetch copies them back.

**Fix.** `close()` clears them, as `publish` does. No step follows, so such a fetch can only be to look.

**Test.** `test_reading_a_field_after_closing_leaves_the_solvers_array_alone` in `tests/found/test_handlers_arrays_on_resumes.py`, which was expected to fail.
