# Bug 503: a DataArray with exact 32-bit coordinates was moved by half a metre

State: fixed

Found by a model, testing the fix of [bug 492](bug-492-tiles-leave-a-seam.md), which caused it. A survey at 2 m, with whole UTM northings, gave half of a 5 m mesh's rows the neighbouring element.

**Cause.** An edge could move by a whole unit of its coordinates' rounding, which at 5,700,000 is 0.5 m, though these had not been rounded at all.

**Fix.** Coordinates get no allowance for rounding if they are evenly spaced to the last bit, and equal to their shortest decimals. And no edge moves to the grid by more than 1% of a cell.

**Test.** `test_exact_coordinates_in_32_bits_are_not_moved` in `tests/client/test_scatters_in_tiles.py`. All three cases failed before. Of the finder's 14,000 random cases, 204 were spoilt in this way, and now none is.

**Cost.** Where 32-bit rounding is coarser than that, it still chooses between two elements for a centre on their common edge. Of those random cases, 745 that were wrong before bug 492's fix are now right,
63 are still wrong, and one is newly wrong. All 64 have 32-bit degrees.
