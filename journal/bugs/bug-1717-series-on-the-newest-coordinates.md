# Bug 1717: a series put old maps on the newest coordinates

State: fixed

A model found it with a mesh that was declared again further on. In `to_xarray()` and NetCDF files, 66 to 75 of 78 maps were misplaced, by up to 32 m.

**Cause.** The newest reply gave the coordinates of all rows.

**Fix.** The gateway compares where each row of a page lies, and tells the client from which step all are alike. `to_xarray` then refuses, and names the steps to ask for. `values` and CSV files, which have no coordinates, still work. The report's patch refused the whole series, and changed the stored form, so it missed rows that earlier releases had stored.

**Test.** `test_a_series_of_other_places_is_not_given_the_newest_coordinates`, in `tests/past/test_new_declarations.py`, failed before.

**Cost.** A page of maps or lines is read from the store a second time. That was not timed.
