# Bug 303: a replaced NetCDF file kept the old one's statistics

State: fixed

Found by a model, testing the connectors. A GIS took its colour scale from the earlier step's `.aux.xml`.

**Cause.** Only the GeoTIFF writer named the files that GDAL keeps beside a raster.

**Fix.** Both name the same list.

**Test.** The first of `tests/client/test_watching.py`, which its finder saw fail.
