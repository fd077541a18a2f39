# Bug 823: arrays of other libraries lost their coordinates

State: fixed

Found by a model, testing release cdf9a99a. A north-up terrain that zarr or h5py had opened was `applied` upside down. This is [bug 480](bug-480-netcdf-variable-scattered-plain.md) again.

**Cause.** Any type that the client didn't know passed for a plain array. And only a stock scatter read labels, so a solver's own command got a DataArray's numbers as they lay.

**Fix.** `client/array_types.py` lists the types that have no labels and those whose labels are read. `meanings.check` refuses all others, for every argument.
That also covers h5netcdf, SciPy, `MFDataset` and Pillow. A labelled array is refused where only bare numbers arrive. A reader for each library was not chosen, since xarray has them all.

**Tests.** `tests/client/test_nothing_dropped.py`, which failed before.

**Cost.** A Zarr or HDF5 array with no labels needs `[:]`.
