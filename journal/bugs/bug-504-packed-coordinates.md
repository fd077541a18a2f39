# Bug 504: coordinates that were still packed were taken as positions

State: fixed

Found by a model, testing the fix of [bug 498](bug-498-netcdf-masking-turned-off.md). With scaling off, in netCDF4 or xarray, a scatter went to other cells.

**Cause.** Only the values were checked for packing.

**Fix.** The coordinates are checked too. A netCDF4 variable's attributes for packing are left out once its library has applied them.

**Test.** `test_coordinates_that_are_still_packed_are_refused` in `tests/client/test_netcdf_variables.py`, which failed before.

**Cost.** None.
