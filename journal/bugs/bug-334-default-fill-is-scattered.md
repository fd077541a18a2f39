# Bug 334: NetCDF's default fill was scattered as data

State: fixed

Found by a model, testing the clients. A survey's gaps were written as 9.97e36.

**Cause.** With no `_FillValue`, NetCDF marks gaps by a default that xarray doesn't mask. And an array with no attributes wasn't checked at all.

**Fix.** The floats' default is refused in any labelled array. Those of whole numbers, packed or not, are refused if the array came from a file that names no fill of its own, other than a raster.

**Cost.** A file that uses -32767 as data must be passed as `.values`.

**Tests.** `test_a_scatter_never_writes_the_gaps_of_a_netcdf_file` in `tests/client/test_arguments.py`, which its finder saw fail, and one for whole numbers.
