# Bug 63: a node that declared -0.0 was silently left out

State: fixed

Found by a model, testing queries. One rank's domain began at -0.0, and a whole `sum` lacked its node.

**Cause.** Ranks compare declarations with `==`, but a query names its object by a hash of the declaration's bytes. A node with another hash
seemed not to have the object. Parameters that ranks declared in different orders did the same.

**Fix.** The hash is of a canonical form, in which equal numbers are alike, NaNs are alike, and names are sorted. Declarations that differ in any other way were already refused.

**Test.** `test_declarations_that_are_equal_name_one_object_on_every_node` in `tests/races/test_one_step.py`. The script passes. The key is never stored, so the fix costs nothing.
