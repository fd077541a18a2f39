# Bug 468: an xarray Variable with dimensions (x, y) was scattered untransposed

State: fixed

Suspected by a model, testing the clients, and reproduced by another. The command was applied with x and y swapped.

**Cause.** A Variable has dimensions but no `coords`, so it passed for a plain array.

**Fix.** `scatters.as_labelled` makes it a DataArray.

**Test.** `test_a_variable_is_scattered_by_its_dimensions` in `tests/client/test_labels.py`. It failed before the
fix and passes with it.

**Cost.** A Variable is refused wherever the same DataArray is.
