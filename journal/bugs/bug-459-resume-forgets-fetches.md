# Bug 459: a resume forgets that the solver fetches a field, so a handler's new array ends otherwise

State: fixed

[A rule](../bindings-are-functions.md) has replaced the guess, and `tests/rank/bindings/test_binding.py` holds the case. What follows is from before that.

Found by a model, trying to break the day's fixes in the ranks.

**Cause.** The fixes of bugs 276, 429 and 444 caused it. Whether the solver has fetched a field decides what a command does, and is in neither checkpoint nor log.

**Fix.** Binding and copying now end alike in the three ways that were found. A handler that raises has its array copied too. An assignment keeps a group from being taken back, whichever is done.
And after a command with an effect, a fetch up to the next boundary still gets the old values back, so a solver may respond after `publish`.

**What is left.** Until a resumed solver's first fetch, the array that was bound holds the new values, where the run had left it alone. That shows if the solver or a second handler reads it before then, or if the fetch comes after `publish` and the command has no effect.
If that array can't be written to, a handler that assigns and then raises is undone only on the resume. [No rule without history](../handlers-arrays.md#a-rule-with-no-history) was found that is better.

**Tests.** Three in `tests/found/test_handlers_arrays_on_resumes.py`, which were expected to fail. `test_a_handler_may_build_twice_on_the_array_that_was_bound_at_first` in `tests/core/test_offered_arrays.py` has a case that still is.

**Cost.** If a solver's first fetch of a field is only to look, it loses such a command up to one boundary after it, where that was up to `publish`. That is [bug 213](bug-213-handlers-array-replaces-function.md).
