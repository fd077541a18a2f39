# Bug 1703: a write went to the array that its field had before a `set`

State: fixed

A model found it with a field that was bound to `lambda: salt[shown["layer"]]`. One group chose layer 1 and wrote to it. It was `applied`, and layer 0 had the values.

**Cause.** A function's answer was kept until the solver's code next ran, and the library's own changes didn't count.

**Fix.** [One place forgets](../forgetting-in-one-place.md) the answers whenever a parameter is stored. Old formats keep their rule.

**Test.** `test_a_write_goes_to_the_array_that_a_set_has_chosen`, in `tests/rank/boundary/test_forgetting.py`, failed before.

**Cost.** See the decision's page.
