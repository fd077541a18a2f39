# Bug 1230: each write's reduction took the standard load's margin

State: partly fixed

A model found it, comparing release cdf9a99a with later commits at four ranks a core. The fix of [bug 946](bug-946-a-write-ends-a-job-that-vouched.md) caused it. Commands were charged 0.82 points and not 0.40, so queries waited longer.

**Cause.** In 20 s of that load, commands took about 100 reductions, where the release took 0 to 3. Saltmarsh's mesh has an `on_edit`, so every write of a batch voted by itself.

**Fix.** Such writes in a row are made on trial, and share one vote. The ranks also compare no clocks after a batch's last handler. That leaves about 61 reductions, and 0.60 points. [The measurements](../vouching-removed.md#winning-half-of-it-back) have the rest.

**Cost.** A rank copies the cells that it writes on trial. If any rank refuses one, `on_edit` is called again for the writes that are put back and repeated.
If a rank's `on_edit` has also broken its own binding by then, nothing can be put back there, and the job ends.

**What is left.** A rank learns only inside `apply` that it can't write, so all or none takes one reduction for each batch. Only a quicker reduction would help. On a host where the release just fitted, this load is now one of [bug 1033](bug-1033-loads-that-cost-more-than-the-budget.md)'s. [With no commands](../vouching-removed.md#whether-anything-else-costs-the-standard-load), queries wait no longer than they did.

**Test.** `test_writes_in_a_row_share_one_vote_though_the_mesh_has_an_on_edit` and those after it, in `tests/races/test_batches_of_writes.py`. `test_a_batch_of_writes_takes_no_reduction` is expected to fail.
