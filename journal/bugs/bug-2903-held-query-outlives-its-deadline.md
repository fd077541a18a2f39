# Bug 2903: a query that waited for its batch outlived its deadline

State: fixed

A model found it while testing [bug 2902](bug-2902-refusals-name-false-causes.md). With answers 2 s apart, a query with a timeout of 1.5 s had no response for 1.95 s. Its client said that the gateway "is up, but has not answered".

**Cause.** Batches for the ranks leave just before a boundary, and only then were their queries' deadlines looked at. So at long steps a client timed out with no cause, and took its gateway for a slow one.

**Fix.** The gateway's sweep refuses such a query at its deadline, with the same reasons as for one that was sent. No node has seen it, so its user is not charged.

**Test.** `test_one_whose_batch_leaves_after_its_deadline_is_told_so_by_then`, in `tests/simulator/test_refusals.py`.

**Cost.** One comparison for each such query, every 20 ms.
