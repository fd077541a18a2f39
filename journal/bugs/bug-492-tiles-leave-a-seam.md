# Bug 492: a DataArray that was scattered in adjacent parts left a column unwritten

State: fixed

Found by a model, testing the clients, with data at 0.1 degrees on a mesh of 0.2. Both parts were `applied`. It showed at 20 of 46 cuts with 32-bit coordinates, and at 3 with 64.

**Cause.** Each part's edges come from its own coordinates. Where the cut passed through the cells' centres, one part ended at 4.1 and the next began at 4.1000000000000005.
[Bug 302](bug-302-scatter-on-edges.md) had mended only the edges within an array.

**Fix.** The client moves an edge that all but lies on a centre or an edge of the mesh's cells to that very number, as ranks compute it. "All but" is the coordinates' rounding and 0.13% of a cell, but [at most 1%](bug-503-exact-coordinates-moved.md).
Ranks are unchanged, so old logs replay as they ran.

**Test.** `test_cuts_through_the_cells_centres_leave_no_seam` in `tests/client/test_scatters_in_tiles.py`, whose 32-bit case failed before. The finder's script passes with both sizes.
Of about 3,870 random pairs of a grid and an array, checked against exact fractions, 123 had a wrong outer column before, and none after.

**Cost.** A cell whose centre is outside an array by less than that allowance counts as on its edge. Plain arrays go to the box that is given, as before.

**The rest.** Coordinates that are rounded by over 1% of a cell, such as 32-bit longitudes near 340 at 3 arc-seconds, could still leave a seam, or give a centre on an edge the element before.
Allowing more mended some of those, but moved exact grids whose numbers can't be told from rounded ones. So they are now refused: see [inputs that arrive](../inputs-that-arrive.md).
