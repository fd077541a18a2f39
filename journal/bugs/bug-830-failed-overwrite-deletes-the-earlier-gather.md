# Bug 830: an overwrite that failed deleted the earlier gather

State: fixed

Found by a model, testing release cdf9a99a. If the last rename of `gather x.zarr --overwrite` failed, neither store was left.

**Cause.** The earlier store had been moved into the scratch folder, which is always removed.

**Fix.** It waits as `x.zarr.earlier-…` beside its place, and is put back on a failure. It is removed only once the new name has been synced.

**Test.** `test_an_overwrite_that_fails_leaves_the_earlier_gather` in `tests/bulk/test_gather.py`, which failed before.

**Cost.** None.
