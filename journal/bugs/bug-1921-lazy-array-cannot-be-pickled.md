# Bug 1921: a gather's `to_xarray()` could not be pickled after a window

State: fixed

A model found it, testing release 0.3.0. Dask's process scheduler failed on it.

**Cause.** The array holds the shared `Grid`, whose cached form for kernels is a capsule.

**Fix.** Pickling leaves that out.

**Test.** `test_a_lazy_array_can_be_pickled_once_kernels_have_used_its_grid` failed before.

**Cost.** None.
