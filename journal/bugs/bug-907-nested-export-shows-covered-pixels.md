# Bug 907: a nested gather's raster had a few pixels from covered cells

State: fixed

A model found it, testing release cdf9a99a. `gather(region=...).to_xarray()` differed from the finest cell in a few pixels, 6 times in about 350.

**Cause.** A gather took the finer patches that cover a selected coarse cell's centre. The raster paints the whole of that cell, so where a patch covered only its corner, the hidden value showed.

**Fix.** It takes every finer patch that hides any part of a selected cell.

**Test.** `test_a_gather_has_every_patch_that_hides_any_part_of_a_selected_cell`, in `tests/views/grids/test_nests.py`. It failed in 9 of 12 seeds.

**Cost.** A few more patches along a region's edge, where finer patches split coarse cells.
