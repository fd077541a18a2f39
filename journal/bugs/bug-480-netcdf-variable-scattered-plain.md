# Bug 480: a netCDF4 Variable was scattered as a plain array, so transposed or upside down

State: fixed

Suspected by a model, after [bug 468](bug-468-variable-scattered-untransposed.md), and reproduced by another. A variable with the dimensions (x, y) was applied with x and y swapped.
Its coordinates, their units and its grid mapping were ignored too.

**Cause.** It has `dimensions`, where xarray has `dims`, so it passed for a plain array.

**Fix.** `scatters.as_labelled` makes it a DataArray, with the coordinates and grid mapping of its group and those above. Letting xarray open the caller's own dataset was not chosen,
since xarray turns off masking and unpacking on the variables that it reads.

**Tests.** `tests/client/test_netcdf_variables.py`. Both failed before. Saved gathers and windows of 2-D and 3-D meshes, and of points, were also scattered back unchanged.

**Cost.** Such a variable needs the extra `xarray`, and is refused wherever the same DataArray is. `variable[:]` is stretched as before.

**Not covered.** The variables of `netCDF4.MFDataset`, h5netcdf and SciPy are other types, and were not tried.
