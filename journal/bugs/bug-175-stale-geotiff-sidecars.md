# Bug 175: Overwriting a GeoTIFF left the old overviews and statistics

State: fixed

Found by a model, testing clients and files. A GIS showed the earlier step when zoomed out.

Renaming a draft over the file skipped the removal of sidecars that GDAL does itself. The fix of bug 108 removes them.

The tester's test in `tests/export/test_on_a_cluster.py` failed before and passes now.
