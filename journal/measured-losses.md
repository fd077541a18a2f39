# A write's loss is measured

## The problem

An array's write is `partial` if its edge or rounding loses over 1% of it. The ranks agree on a write's fate in one reduction, which takes minima, so none of them sees the sum.
Each geometry therefore had a prediction that any rank could make from the command alone. A model compared random writes with Shapely, and found [three ways](bugs/bug-1759-polygon-loses-its-source.md) to lose 9 to 17% with `applied`, and [one](bugs/bug-1760-fine-source-is-rounded-away.md) to lose everything.
A loss under 1% [left no sign](bugs/bug-708-scatter-edges-unchecked.md).

## Where the sum is made

| Option | Why not, or what it gave |
|---|---|
| Mend each prediction | There were four finds in three predictions, and none of them can give a small loss. Not built |
| Sum on the ranks | A built-in write would need a second collective. Not built |
| Compare what the ranks have changed with the array's whole integral | Rain over a mesh that doesn't fill its bounds, or over masked land, would always be `partial`. Not built |
| Each rank tallies the difference in its own cells, and the tallies add up with the receipts | No collective, and no new message. **Chosen** |

The ranks' own fate is still what a checkpoint holds and a resume repeats. So an outcome that only the sum has made `partial` keeps that fate in `agreed`, and comparisons go by it.
The predictions stay, since stored logs have their verdicts, and since they are all that there is when a node is not heard. They need no more cases.
Each write of a group has its own tally. Otherwise one's gain would hide another's loss.

## What a rank counts

**At an edge.** A box uses the resampling that it had. A cell that a polygon crosses, or any crossed cell of an unstructured mesh, is cut into trapezoids, over which the existing kernel integrates the array exactly.
Samples in each cell, which the older prediction takes, would miss a source in a fine array. The result agrees with Shapely to a part in ten million. Slivers under a millionth of a cell are left out.

**On a nested mesh** no rank knows which of its cells are hidden. So a rank with a finer patch takes away what the coarser cells under it count for, which needs only geometry. There the mask of valid cells is ignored, so an edge over land can make a write `partial`.
Faces and vertices that two patches share count in one of them. Where two levels meet, their boxes overlap by part of a cell, so the figure is not exact for those fields.

**In sums.** A cell counts if rounding changes its increment by over 0.01%. An array's loss is the total of those errors, without their signs and weighted by area, as a share of all its increments. A number needs no sum, since one cell that is off by 1% makes it `partial`.

## The cost

These are one rank's CPU times in ms for an `add`, as the best of nine on a busy machine. The array has 200 by 200 values.

| Write | Before | After |
|---|---|---|
| 256 patches of 32 by 32 cells: a box of 17 cells a side | 3.1 | 4.2 |
| A disc of that size | 4.6 | 8.9 |
| A box of 427 cells a side | 26 | 44 |
| A disc of that size | 24 | 45 |
| The whole domain | 25 | 35 |
| 200,000 triangles: a small box, and a small disc | 4.4, 6.0 | 7.8, 10.8 |
| A large box, and a large disc | 37, 64 | 70, 98 |
| 0.1 on float32 cells of 10, over the whole domain | 0.60 | 0.59 |
| 0.001 on the same, which rounds by 0.04% | 0.57 | 2.9 |

A `set` of an array over the whole domain takes 10 ms, as it did.

**What a comparison with Shapely found in the first version.** On faces and vertices it looked for a polygon's edge among the cells' boxes, so it gave a wrong figure, or raised and had the write rejected. And its whole was off by up to 3% where a polygon crossed a wall. The test now has both.

**A wrong guess.** The first version sent every number that might round by 0.01% down the general path, which took 28 ms for the last row. The kernel now adds it as before, and one flat copy of the cells is measured.
That cost is also why there is a floor. With none, nearly every `add` to a float32 field would take five times as long, and have a `shortfall`.
