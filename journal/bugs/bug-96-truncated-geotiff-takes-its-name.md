# Bug 96: A truncated GeoTIFF replaced the good file, with exit status 0

State: fixed

Found by a model, testing the clients. When room ran out in the last 64 kB of a raster, the gather reported success and
left an unreadable file.

GDAL writes that much as it closes the file, and rasterio doesn't raise what fails then.

Every file now goes through `export.files.write_whole`, which needs a function that reads the draft back. GeoTIFF,
NetCDF, VTKHDF and the shell's `.npz` compare every number. A Zarr store is opened before it is renamed. The `.npz` used
to be written in place.

The test found two more faults. NetCDF raised a bare `RuntimeError`. And HDF5 crashed the process when it had the file's
name and no room, so it is now given an open Python file.

`test_a_file_that_runs_out_of_room_leaves_the_earlier_one` in `tests/export/test_files.py` failed before for all five
kinds of file and passes now, as does the case that showed it. It limits the size of files, and doesn't fill a disk. The
cost: each file is read once more.
