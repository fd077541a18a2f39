# Bug 1919: a coarse raster's pixel was NaN if any finer cell under it was masked

State: fixed

A model noticed it, and another repeated it. With 15 of every 16 cells wet, the raster of level 0 was all NaN.

**Cause.** The average summed the NaNs.

**Fix.** A NaN has no weight, as in the view `mean`.

**Test.** `test_a_coarse_cell_has_the_mean_of_the_finer_ones_that_have_values` failed before.

**Cost.** One more pass over the cells that are averaged. It was not timed.
