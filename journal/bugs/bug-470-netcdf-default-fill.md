# Bug 470: integers equal to NetCDF's default fill read as no data in exports

State: fixed

Suspected by a model, testing the clients, and reproduced by another. netCDF4 masked 65535 in an exported `uint16` array, and
likewise in each type of 16 bits or more. Bytes were not masked.

**Cause.** Readers assume the type's default fill where a variable has no `_FillValue`. xarray, which reads the file back,
doesn't.

**Fix.** A variable that holds that number is stored in the next wider signed type. One of 64 bits is refused. A `_FillValue` of
another number was not used, since xarray then reads the integers as floats.

**Test.** `test_netcdfs_default_fill_is_saved_as_data_or_refused` in `tests/client/test_labels.py`. It failed
before the fix and passes with it.

**Cost.** One more pass over integer arrays, and a wider type in such files.
