# A thin write reaches its cells, or says that it has not

**The problem.** A model drew a levee 20 m wide over cells of 100 m. It was `applied`, and 36 to 64% of its length was missing, since a region selects cells by their centres. `resample="max"`, which the manual offered for dikes, left the same holes in any polygon.

## Extremes

With `max` or `min`, a write now reaches each cell whose centre the region holds or whose inside its outline crosses. In the latter the old value competes, as it already did at a box's edge.
Tests compare the cells with Shapely's intersections, on even, stretched, refined, nested, 3-D and unstructured meshes.

## Gaps

A write by centres has to say when part of its shape got no cell, though every polygon's edge and corners leave slivers.

| Criterion | Why not |
|---|---|
| The written area differs from the shape's | A thin levee's few cells have about its area. A small ordinary shape's don't |
| Some of the outline has no selected cell nearby | A diagonal levee that lacks every other cell passes |
| The selected cells are not connected | No rank sees them all, and a sharp tip often has a stray cell |
| The shape passes between two neighbouring centres, and holds neither | That is just where water gets through. But any corner can do it |
| **The same, and the part that it cuts off is long** | Chosen |

The outline crosses such a link twice, and the shorter way round between the two crossings measures the part that is cut off. It counts if that is over a third of the ring, kept between 3 and 8 cells.
It depends only on the command and the geometry, so the outcome is the same on any number of ranks.

| Shape, at random places and angles | `partial` |
|---|---|
| 300 straight levees of 60 cells, 0.2 cells wide | 100% |
| 0.5 wide | 99.7% |
| 0.8 wide | 75% |
| 0.95 wide | 31% |
| 1.05 wide | 0 |
| 400 triangles with no angle under 20°, within 4 cells | 2% |
| Within 10 cells | 0.75% |
| Within 40 cells | 0 |

A levee that is narrower than a cell has no gap if it runs near enough to a diagonal or along a row of centres. With a floor of 2 cells in place of 3, 9% of the smallest triangles were `partial`.

**Who looks.** On a mesh of boxes the gateway looks first, at every level, and marks the entry only if some level has a gap. So an ordinary polygon costs the ranks nothing more, unless the mesh is nested, where they already consulted about each polygon.
A marked write takes up to three more reductions, which tell whether a finer patch covers the gap, and whether the write has missed altogether. A rank alone would have called a missed write `partial`.
A gateway doesn't know an unstructured mesh's cells, so there each rank looks, with a centre's mirror images in place of neighbours that it may lack. A long thin region that misses everything is then `partial`.

| Cost, on one core of a busy machine, best of seven | Before | First version | Now |
|---|---|---|---|
| A gateway, for a disc of 64 sides on four levels | 0 | 12 ms | 1.5 ms |
| A rank with a million triangles: a box of 40 by 40 cells | 0.4 ms | 0.5 ms | 0.5 ms |
| A box of one cell | 0.3 ms | 28 ms | 1.1 ms |
| A disc 40 cells across | 0.6 ms | 36 ms | 6 ms |
| A disc over most of the mesh | 23 ms | 330 ms | 134 ms |

The first write after `set_topology` took 70 ms there, some of which is for measuring the cells. The first version asked whether each crossing's centres were inside before it asked whether any link was crossed twice, and compared the outline with every cell.

## A gather that is put back

On a nested mesh, a coarse cell under a finer patch may be stale, and no view shows it. A gather that was put back after that region had coarsened restored those cells, and a sum of 80 became 0.

| Option | Outcome |
|---|---|
| Give each hidden cell the finer cells' mean, always | It needs no messages, but a gather that is put back on an unchanged mesh would no longer restore its cells |
| Only those that are hidden no longer | Chosen. The ranks pool their finer patches' boxes first, which takes two reductions |

No saved face or vertex stands for a coarser one, so such a value is left alone, and the outcome is `partial`.

Commands of format 5 and earlier keep the old behaviour in all three. **Tests:** `tests/commands/test_thin_regions.py` and `test_against_a_model.py`.
