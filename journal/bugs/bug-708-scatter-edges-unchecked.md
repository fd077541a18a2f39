# Bug 708: a scatter's integral was not checked along a polygon, or in a part of its array

State: partly fixed

The project's records admitted it. A source on such an edge could be lost, and the outcome was `applied`.

**Cause.** [The check](bug-527-coarse-scatter-changes-its-integral.md) knew only the array's own box.

**Fix.** A box within `extent` is checked as if the array ended there. For a polygon, any rank can integrate the array along lines, both between the polygon's edges and between those of the cells that stand for it. It reports its cells on the edge if the two differ by over 1%.
At first each strip took its middle for the whole, and one case was wrong by 5% of the integral. Strips now also end where an edge enters another column.

**Test.** `tests/commands/test_resampling.py` holds 300 random cases against Shapely. `test_cell_scatters.py` has the unstructured ones.

**Cost.** A scatter over a triangle of 38,000 cells took about 6 ms, against 4.1 to 5.6. More scatters of terrain need `resample="surface"`.

**A second fix.** That check was a prediction, and [it missed large losses](bug-1759-polygon-loses-its-source.md). [The loss is now measured](../measured-losses.md), and one under 1% is given in the `shortfall` of an `applied` outcome.
Putting an edge's remainder into the neighbouring cells was proposed, and not built: it would write values that nobody sent, and the neighbour may be on another rank.

**What is left.** Rounding by under 0.01% of an increment is not reported. Nearly every sum of floats rounds, and the field's type can't hold more. To measure that too makes a plain `add` to a float32 field five times as slow.
`tests/commands/test_small_losses.py` has an expected failure for it.

**Tighter limits were tried, and dropped.** There were 300 scatters of 20 by 20 values over random boxes of 200 to 600 cells a side, and 300 adds of 0.01 to 1 to float32 cells of 0 to 10.

| Limit | Scatters that were `partial`, % | Adds, % |
|---|---|---|
| 1% | 0 | 0 |
| 0.1% | 98 | 0 |
| 1e-9 | 100 | 100 |

Each of those wrote every cell of its target once, with the value that was sent, as nearly as a float can hold it. A box whose edge cuts a cell can't also keep its integral, and any limit above zero leaves a loss below it. With none, `partial` says nothing.

**The first fix caused a bug.** A model, testing it, saw a polygon that held no centre end as `partial`. One that holds none on any level has `missed` again.
