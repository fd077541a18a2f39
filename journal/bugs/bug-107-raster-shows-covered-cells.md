# Bug 107: A raster showed covered coarse cells

State: fixed

Found by a model, testing the clients. A narrow strip of a nested mesh was saved with -999 from coarse cells under a
finer patch, where `min` gave 2.

A patch was gathered only if one of its own centres was in the region, so nothing told the raster that the coarse cells
were covered.

A gather now also takes each patch that covers a coarser cell's centre in the region. The agent finds them by running
the usual selection on each patch's shadow on the coarser levels. Taking every patch within the region's bounds would be
simpler, but a river's outline would then fetch the whole map.

In `tests/bulk/test_large_patches.py`, 9 of 98 random meshes lacked a patch before, and none does now. The case that
showed it passes.
