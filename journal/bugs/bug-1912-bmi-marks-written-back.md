# Bug 1912: any write to a BMI field wrote `get_value`'s marks into the model

State: fixed for models that have `set_value_at_indices`

A model saw it once, and another repeated it. An add to one cell put -9999 into all inactive cells.

**Cause.** `set_value` takes the whole array, which was made from what `get_value` had shown.

**Fix.** From format 7, only the cells that the step's writes have changed are sent, by `set_value_at_indices`. If that is absent, or leaves the values as they were, the whole array is sent as before. Such a model still gets its marks back, as BMI has no other setter, and nothing tells a mark from a value. That case is an expected failure in `tests/bmi/test_writes.py`.

**What failed.** Joining the indices with `union1d` made the larger write take 324 ms.

**Test.** `test_a_mark_that_get_value_shows_is_not_written_back` failed before.

**Cost.** With a million cells, a write to three took 32 ms and now takes 38 ms. One to half of them took 48 ms and now takes 102 ms. Each is the best of a few, on a busy machine.
