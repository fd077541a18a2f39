# Bug 464: a handler that assigns a stored array is `applied`, but the solver never gets it

State: fixed

[A rule](../bindings-are-functions.md) has replaced the guess, and `tests/rank/bindings/test_binding.py` holds the case. What follows is from before that.

Found by a model, trying to break the day's fixes in the ranks.

**Cause.** Any other reference to the array counts as the solver having it, so nothing is copied or watched, and replies freeze. It is what is left of bugs 213 and 340.

**Fix.** Patches that a new list shares with the old binding no longer count, so a list with some new ones reaches the solver. If the solver holds both arrays, they are watched as in bug 213, and a field that it has left behind gives errors within a step or two.
That watch at first refused a model at rest which copies its state into the old array, so an old array that equals the new one now decides nothing.

**What is left.** A stored array's command is still `applied` and lost, with no error if the solver binds at every step. Once the handler has returned, `target["h"] = flood` and `h, spare = spare, h; target["h"] = h` have left the same references.
Copying would overwrite the second solver's spare and bind the wrong array. Telling them apart takes a search of the solver's variables before every handler, for every field, at up to 3 ms each.

**Tests.** `tests/found/test_handler_assigns_a_stored_array.py`, which was expected to fail. `test_a_stored_array_reaches_a_solver_that_never_fetches` in `tests/core/test_offered_arrays.py` still is.
