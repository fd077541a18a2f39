# Bug 1914: a BMI grid that moved was read and written at its first places

State: fixed

A model found it by looking for [the AMReX adaptor's mistake](bug-1906-amrex-moving-window.md) in the other adaptors.

**Cause.** The grid was read once. The manual ruled out changes, but nothing tested for them.

**Fix.** Each reading of a field compares the nodes with the declared ones. If they differ, queries and writes are refused with that cause, and the model runs on. Writes of earlier formats repeat as they ran.

**Test.** `test_a_grid_that_has_moved_takes_no_write_for_its_old_place` failed before.

**Cost.** It didn't show on a raster. Other grids give their coordinates again at each reading, which was not timed.
