# Bug 230: a probe at a round position read the cell below

State: fixed

Found by a model, trying to break the fix of bug 181. With 100 cells from 0 to 10, probes at 2.3, 4.1 and six other edges read the cell below.

**Cause.** That fix changed the order of a multiplication and a division, which only moved the rounding to other edges. The float 2.3 is
below 23/10, so no exact arithmetic gives what was meant.

**Fix.** A position is multiplied by the density again, and moved up by 2^-49 of the origin's size plus its distance from the origin. That covers
the rounding of the position, of both corners and of the arithmetic. It is never more than an eighth of a cell, and keeps
positions in order, which the kernels' searches need. Python and C do the same operations. The domain's low edge has the same allowance.

A scatter's choice of element for a centre on the edge between two is left to rounding. Both touch the centre, and a change would replay old logs to another state.

**Tests.** `tests/views/test_cell_edges.py` tries probes, lines and windows on 42 pairs of origin and cell size, and the tester's is in
`tests/upgrades/test_format_2.py`. Both failed before and pass now. Two oracles rounded edges in their own way, and were made exact.

**Cost.** A window whose samples lie on edges may read the neighbouring cell to the one that it read before.
