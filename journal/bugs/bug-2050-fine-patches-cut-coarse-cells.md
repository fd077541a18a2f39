# Bug 2050: sums are wrong where finer patches end inside coarser cells

State: fixed

A model found it, testing the clients. On a nested mesh of 32 m², a field of ones summed to 28.25. Nothing forbids such a layout, and the checking mode took it. Release 0.3.0 has it too.

**Cause.** A coarse cell counted wholly or not at all, by whether a finer patch held its centre. So part of it was counted twice, or left out. A maximum could also miss a value that a probe showed.
The tests' model of nested meshes had the same rule, so their random layouts agreed with it.

**Fix.** A cell counts for the share of it that no finer patch covers (`native/covering.c`). Any cell with an open part takes part in extremes, `count` and `plain`.
A view of the solver's own gets the same: `mask` keeps such a cell, and `cell_area` and `true_area` have its share. They are arrays only in a stack that has such a cell.
A reduction now asks for the outline half a coarsest cell beyond its region, since a patch that lies outside the region can cover part of a cell that is in it.

| Not chosen | Why |
|---|---|
| Refuse such a layout, or its sums | The solver is sound, and the right answer is well defined |
| Subtract each finer box's overlap | Boxes of two levels, and a silent node's cover, overlap each other |
| Count the whole cell, and subtract the covered part | An infinite value gives NaN, and a huge one loses digits |

**Test.** All 40 cases of `tests/views/test_cut_cells.py` failed before. They compare with a mesh of one level, also on a globe and with levels that don't nest. The model in `tests/views/grids/nests.py` now adds up the finest cells' open corners.

**Cost.** This is the CPU time of one sum over patches of 32 by 32 cells, with both rounds. Each is the best of seven, on a busy machine. A rank's ordinary step runs none of it.

| Patches | Finer patches | Before, ms | After, ms |
|---|---|---|---|
| 32 | On the coarse cells' edges | 0.32 | 0.32 |
| 8,192 | On the coarse cells' edges | 46 | 36 |
| 32 | Cutting cells on all sides | 0.29 | 0.84 |
| 8,192 | Cutting cells on all sides | 56 | 231 |
