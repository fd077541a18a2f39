# Bug 1920: saving a GeoTIFF left GDAL's cache at 64 MiB

State: fixed

A model found it, testing release 0.3.0. It had been 6,448 MiB, and another raster was open.

**Cause.** rasterio 1.4.4 doesn't restore that setting after a nested `Env`.

**Fix.** `save` reads the size, and sets it again afterwards.

**Test.** `test_saving_leaves_gdals_settings_as_they_were` failed before.

**Cost.** A process saves one GeoTIFF at a time, since a second would take the first one's size for the user's. Each already uses several threads.
