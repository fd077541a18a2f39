# Bug 2223: fields that filled one buffer could still show each other's values

State: fixed

A model found two holes in the fix of [bug 1714](bug-1714-fields-that-fill-one-buffer.md). In one, the fields were lists whose first patch was dry land. In the other they had been equal for a while, as a depth and its peak are while the water rises. In both, every gather of one field had the other's values, and so had 4 to 7 maxima in 100.

**Cause.** Only the first patch of a list was digested. And fields that had been equal in three states were taken for the same cells.

**Fix.** All patches are digested, and equal values never settle the question. Fields that lie between each other and share no cell, as an array's components do, are no longer tested at all.

**Test.** The last two tests of `tests/rank/bindings/test_staging.py` failed before.

**Cost.** Two read-only fields that really are the same cells are each digested twice at every step that uses the objects, until both functions have once returned faster than they could be filled. So that lasts only for small fields or slow functions. It was not timed.
