# Bug 109: A GIS placed a NetCDF export 360 to the west

State: fixed

Found by a model, testing as a scientist with real files. With no `crs`, or one in kilometres, GDAL placed x from 200 to
400 at -160 to 40.

GDAL takes a variable with `axis="X"` for a longitude unless it is in metres.

`axis` is now written only for metres and angles, and the mesh's `unit` is written too. A rotated pole's axes are named
`grid_longitude` and `grid_latitude`, as CF has them. Leaving `axis` off those was tried, and GDAL then didn't place the
file at all.

`test_gdal_takes_no_distance_for_a_longitude` in `tests/export/test_files.py` failed before and passes now, as does the
case that showed it.
