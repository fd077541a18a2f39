# Bug 108: A GeoTIFF lost its coordinate system

State: fixed

Found by a model, testing the clients. On a rotated pole or in Equal Earth, the file had no system, and a stray
`.aux.xml` was left beside it.

GDAL keeps a system that TIFF has no keys for in that sidecar, which kept the draft's name.

The sidecar is now renamed with the file, and an earlier file's sidecars are removed, since GDAL would prefer a stale
one to the file's own keys. The system is read back before the file takes its name, and if GDAL didn't keep it the save
is refused.

Two tests in `tests/export/test_files.py` failed before and pass now, as does the case that showed it. Such a GeoTIFF
must be copied together with its `.aux.xml`.
