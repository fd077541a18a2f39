# Exports that readers can't misread

yt gave a wrong integral when a fine patch lay over two coarse ones, and didn't return on 27 levels. VTK drew a 2-D mesh's
finer levels thinner and hid no covered cell. The old tests had one nested mesh, whose patches each had one parent. The
library accepts much more: patches at odd corners, levels that are skipped, and ratios that differ by level.

## What the readers do

We read yt 4.4's loader. It gives a grid one parent, guessed from rounded corners. It also checks alignment by listing every
cell edge of every level, which was the hang. So all grids go in as level 0, and levels and parents are set before its index is built.

For VTK 9.7 we tried, on three nested levels with 16 covered cells on the coarsest:

| 2-D mesh written as | Covered cells hidden |
|---|---|
| A flat box (`XY`, z from 0 to -1) | No data set is read |
| One cell thick, the same thickness on all levels | 0 |
| The same, with our own flag 8, "refined" | 0: the reader clears it |
| As many cells thick as the level's refinement | 16, but the file doubles with each level |
| **One cell thick, with our own flag 32, "hidden"** | 16 |

## Boxes

Cutting every patch down to what no finer one covers is right for any mesh. But yt's covering grids take coarse values only
from coarse grids, so by our reading they would have holes. So a properly nested mesh keeps its covered cells, and is only
split between parents. Any other is cut. What is left of a partly covered cell moves one level down and is cut again, so 27
levels at odd corners need under 3,000 cells. Cutting at once on the finest level would need 2^26 along one coarse cell's edge.

Random meshes, in 2-D and 3-D, are read back with the real readers. Every place must appear once, with its finest value.

## Rasters

GDAL put `to_xarray()`'s file at pixel coordinates because x and y had no `standard_name` or `axis`. It still did for a
raster one cell wide, whose spacing it can't work out. A `GeoTransform` attribute mends that. Our first one was north-up, which
turned such a column upside down: GDAL flips a file only when it has read the coordinates.

A raster holds just the cells that the region selects. A nested mesh's coarse patch reaches beyond the region, where the
finer patches were not gathered, and would have shown coarse values there.
