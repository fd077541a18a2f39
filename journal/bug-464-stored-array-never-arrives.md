# Bug 464: a handler that assigns a stored array is `applied`, but the solver never gets it

State: not reached

Found by a model, trying to break the day's fixes in the ranks.

**Cause.** Any other reference to the array counts as the solver having it, so nothing is copied or watched, and replies freeze. It is what is left of bugs 213 and 340.

**Test.** `tests/found/test_handler_assigns_a_stored_array.py` has a case that is expected to fail.
