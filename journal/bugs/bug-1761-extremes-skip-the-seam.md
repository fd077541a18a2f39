# Bug 1761: `resample="max"` left a wall along the common edge of two polygons

State: fixed

A model found it in plain use. A survey that was written over two districts left 60 cells between them at their old height, and was `applied`. Unstructured meshes had it too.

**Cause.** A cell counted as partly covered if any polygon's side ran through it, so its old value competed.

**Fix.** From format 7 on, if there are several polygons, each such cell is cut into trapezoids (`commands/cut_cells.py`). It is partly covered only if over a millionth of it is outside them all. Uniting the polygons in the gateway was proposed. But where one has a corner on the other's slanting side, rounding can leave a slit in the union, and the wall with it.

**Test.** `test_an_extreme_replaces_the_cells_that_two_polygons_cover_between_them` in `tests/commands/test_small_losses.py` failed on all three meshes, for polygons that touch and for those that overlap.

**Cost.** A region of one polygon costs what it did. The cost for several was not timed by itself.
