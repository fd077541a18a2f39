# Lazy rasters

## The problem

Saving a gather of 164 MB, from Saltmarsh with 20,001 patches, took 28 s and 8.7 GB. Its finest level has 226 million cells, or 1.8 GB. That was painted whole, and copied several times to be written and checked.

## Where the time goes

These are one core's times for that raster, on a quiet set of eight.

| Work | Seconds |
|---|---|
| Importing rasterio, xarray, netCDF4, h5py and Zarr | 0.8 |
| Painting, in blocks of 1,024 by 2,048 | 1.8, or 90 µs a patch |
| The same in chunks of 512 by 512, which cut more patches | 2.7 |
| Deflate at level 1 | 11.2, or 160 MB/s |
| A CRC-32 of every byte | 0.9, once to write and once to check |

Compression is the limit: 1.4 s on eight cores, and 11 s on one. The painting runs beside it on one thread, so it sets the time from about four cores on.

## What was built

A canvas paints any box of one level from the patches that touch it. Both writers, and xarray, only ever ask for boxes.

- **xarray's own lazy arrays, not dask.** They add no dependency, and `.chunk()` still gives dask arrays to those who have it. Without dask, a reduction over the whole raster loads it, and is refused if it wouldn't fit.
- **Cells are read straight from the store's files.** Zarr reads a whole chunk of 16 MB for a patch of 8 kB. A store that a user has since compressed goes through Zarr.
- **NetCDF chunks are compressed by threads, and written by h5py.** The NetCDF library deflates on one core, which by the table would take 11 s. Leaving the file uncompressed would write 1.8 GB for a gather of 164 MB.
- **GDAL has threads of its own,** but its cache had to be bounded.
- **A file is checked by checksums** of what was written, since the values are no longer in memory.

| Step | GeoTIFF | NetCDF | Peak |
|---|---|---|---|
| Before, on four busy cores | 28 s | 27 s | 8.7 GB |
| Block by block, with threads | 4.4 | 3.6 | 200 MB |
| Plain arrays for the patches' table, and rows' sums in place of the GeoTIFF's CRC | 3.1, 3.1, 2.8 | 3.4, 3.3, 3.1 | 200 MB |
| The same for ten times the gather | 31 | 40 | 240 MB |

The last two changes were not timed apart. Averaging whole coarse cells with one reshape took `to_xarray(level=0).values` from 5.1 s, on busy cores, to 1.3 s. `to_xarray()` itself takes 60 ms.

## What stands in the way

- Memory still grows by about 220 bytes a patch, for the table of patches and the canvas's index of it. A patch's own values are 8 kB.
- The saves take 13 and 15 s of CPU, so they can't meet 5 s on fewer than four cores. Seven eighths of what is compressed is repeats of coarse cells. A quicker deflate, such as libdeflate or ISA-L, was not tried for NetCDF. `level=` is the cure that users have: each level less is a quarter of the cells.
- Points and unstructured meshes are still read whole, since their rasters come from a search of all cells.
