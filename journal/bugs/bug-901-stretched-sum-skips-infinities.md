# Bug 901: on a mesh that is stretched along x, sums left out infinite cells

State: fixed

A model found it, testing release cdf9a99a. With one infinite cell, `mean` was 1.0, while the same reply's `plain` was infinite.

**Cause.** When sums began to count infinities, `weigh_row` kept its test for finite values. No other use of `isfinite` in the kernels leaves a value out.

**Fix.** It skips only NaN, as the other paths do.

**Test.** `test_reductions_count_each_part_that_shows_once`, in `tests/views/grids/test_nests.py`. The older tests had infinities or stretching, and never both.

**Cost.** None.
