# Bug 498: with masking or scaling turned off, a netCDF4 Variable's gaps and packed numbers were scattered as data

State: fixed

Found by a model, testing the fix of [bug 480](bug-480-netcdf-variable-scattered-plain.md), after `set_auto_mask(False)` and `set_auto_scale(False)`.

**Cause.** The checks read `attrs`, which such a variable lacks, and relied on its library to unpack it and mask its gaps.

**Fix.** With scaling off, its attributes are checked for packing. With masking off, it is read once with masking on, and the setting is put back. Comparing markers would miss those that the library has scaled.

**Test.** The last in `tests/client/test_netcdf_variables.py`, which failed before. The finder's script passes.

**Cost.** A variable with masking off is read once more. `variable[:]` has no attributes, and is taken as it is.
