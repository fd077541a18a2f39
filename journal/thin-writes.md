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

The outline crosses such a link twice, and the shorter way round between the two crossings measures the part that is cut off. At first it counted if that was over a third of the ring, kept between 3 and 8 cells, and the numbers here are for that. [A tester's criterion](#what-a-tester-found) has replaced it.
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

| Cost, on one core of a busy machine, best of seven | Before | First version | Second |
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

## What a tester found

A model that had not written the change tested it. The change caused every find.

| Find | What it takes | Cause | Before | Now | f1502234 |
|---|---|---|---|---|---|
| A levee with `max` could exhaust a rank's memory | The manual's example, along the diagonal of one patch of 2048 by 2048 cells | Every cell in its bounds was compared with the outline, which is now followed row by row | 2,010 MiB, 2.1 s | 162 MiB, 0.18 s | 65 MiB, 0.05 s |
| A `set` along it stalled the step | 16,384 patches on a rank | Each gap was compared with each patch | 4.2 s | 0.4 s | 0.18 s |
| So did a gather that was put back | 12,288 nested patches, half of whose finer ones had gone | Each patch was compared with all finer ones, and ranks pooled those however small the region | 3.6 s | 0.5 s | 0.09 s |
| The outcome depended on the ranks, which stops a resume | A thin region just beyond a rank's unstructured cells | A rank that the region missed did not look, though its mirrored centres reach further | `partial` on one rank, `missed` on two | `partial` | `missed` |

The first column of times was taken on a busier machine, which accounts for a factor of about 1.6.

**A simpler criterion.** A tip differs from a levee in its shape, and not in its size. So the outline that a gap cuts off must now be over six times the region's width at the gap, and over three cells.
No corner of 20° or more does that. These are the shares that are `partial`, among up to 400 random placements that hold a centre:

| Shape, in cells | A third of the ring | Six widths (chosen) | Eight widths |
|---|---|---|---|
| Triangles within 4, with no angle under 20° | 2.3% | 0 | 0 |
| Within 10 | 0.5% | 0 | 0 |
| Jagged coasts of 200 or 1,000 corners | 0 | 0 | 0 |
| Five random corners on a circle, which may be a sliver | 1.8% | 2.8% | 2.3% |
| A levee of 4 by 0.5 | 50% | 38% | 9% |
| 6 by 0.5 | 65% | 81% | 63% |
| 10 by 0.5 | 79% | 90% | 87% |
| 60 by 0.5 | 99.5% | 99.5% | 99.5% |

That ratio depends on no mesh. So an outline that keeps away from its own middle, such as a disc or a square, can have no gap, and nobody looks for one.

| Cost | f1502234 | Now |
|---|---|---|
| A rank, for a box of 24 by 24 cells | 54 to 58 µs, and 270 calls | 57 to 59 µs, and 274 calls |
| A gateway's look at a disc, on four levels | 0 | 0.1 ms |
| The same with a quarter cut out, 400 cells across | 0 | 2.8 ms |
| A rank with a million triangles, for a disc over most of them | 17 ms | 18 ms |
| The same with a quarter cut out | 16 ms | 88 ms |

We found no rule that is as exact in much less code. Asking whether a region is anywhere narrower than a cell would let the gateway decide from the shape alone.
But it would call a sound levee along a row of centres `partial`, and only the ranks know which cells are there. We did not build it.

**What held.** 592 scatters with `max` reached exactly Shapely's cells, on staggered and nested meshes with ratios of 2 to 4 and cells up to 3,000 times as long as wide. As many sets ended alike on one rank and on three.
A run of f1502234 with 32 such commands resumed on 3, 1 and 4 ranks with the same sums, and took 32 more each time.

**What is left.** Both were seen once among those sets, with cells 30 times as long as wide. A strip that crossed 30 of them, and was 0.9 of one wide, was `applied` with two holes.
Lengths are measured in the mesh's units, in which that strip is about as wide as it is long. Another, 1.3 cells wide, was `partial` for one cell, and we did not trace why.

## What `applied` promises

The criterion had only been compared with itself, as shares of shapes that are `partial`. `tests/commands/test_watertight_levees.py` asks the user's question, with Shapely as the judge.
It takes every two shown cells that share an edge. If the line between their centres crosses the levee's crest, over 3.5 cells from its ends, and neither was written, the outcome must not be `applied`.
Its levees are 9 to 14 cells long and 0.3 to 1 wide, so that many have a single hole. I expected it to pass, and it found two wrong answers.

| Find | Levees that leaked and were `applied`, of 300 on each mesh | Rule now | After |
|---|---|---|---|
| A levee that is drawn as many short polygons. Each one's ends passed for free tips | 74 to 178, on all six kinds of mesh | An end counts if another polygon's outline comes within its reach | 0 |
| A hole where two levels meet, between a fine centre and a coarse one. Neither level has a gap of its own | 2, on both refined meshes | Each rank also tests the links from its patches' edges to the coarser cells that could lie there | 0 |

Another seed gave no leak in 1,500 levees on each of the refined, triangular and quadrilateral meshes. Nor did 400 across a jump of two levels, in 2-D and in 3-D.

A gateway doesn't know where levels meet, so on a mesh with levels the ranks now look at every polygon that isn't plump. Ordinary boxes and discs cost what they did.
These are one rank's CPU times with 10,240 patches on two levels, as the best and worst of seven on a busy machine:

| A `set` along a strip 4 cells wide | Before | Testing all patches in its bounds | Only those that it crosses |
|---|---|---|---|
| 50 cells long | 3 to 5 ms | 11 to 23 ms | 10 to 22 ms |
| 700 cells long | 36 to 44 ms | 285 to 304 ms | 43 to 61 ms |

**Why a free end is no wrong answer.** A `set` writes exactly the cells whose centres its region holds, so every shape ends a little short of its outline.
A crossing is let pass only if the outline that it cuts off is at most six times its link, so all of that part is within three links of the link. That is a bound which the manual states, and the test holds.
It also covers the strip on cells 30 times as long as wide, whose two holes were within that distance. To count those too would make ordinary corners `partial`, since any corner can cut a link.

That test covers fields on cells. On an unstructured mesh the neighbours are still estimated, and the test's cells are only mildly distorted.

## Faces, vertices and the cost of looking

For a field on faces, a hole between two levels was not found. One rule now serves every association: each half of a cell has one value, and two values are neighbours if their halves face each other across a patch's edge.
A gap at a face or vertex also counts for the cells on both its sides, since either may be the one that is shown.
`tests/commands/test_write.py` draws 500 thin strips across seams for each association, nested or not. The old rule failed on both kinds of face. It passed on vertices, which I had not expected.

Since [a levee can now be a line](one-write.md), which needs no check, I looked again for a rule that is cheaper.

| Rule | Outcome |
|---|---|
| Each rank judges alone, and takes every patch's edge for a seam | Not built. The outcome would depend on how the solver cuts its patches, which can stop a resume |
| Each level is judged by itself, covered or not | Not built. A sound levee within a nested mesh's fine patches would be `partial` |
| Any polygon that is narrower than a cell is `partial` | Not built, for the same reason as before |
| **A gateway spares the ranks the search if the polygon is nowhere narrower than a coarsest cell** | Chosen. No link is longer than that, so the outcome is the same |

The gateway cuts half a cell off the shape with Shapely, grows it back with mitred corners, and sees whether it is whole and has as many rings. That replaces its own search for gaps in polygons, and also spares nested meshes their survey.
A polygon with over 256 edges is left to the ranks, even on a mesh of one level, where the gateway used to search.

| One rank's CPU time with 10,240 patches, best and worst of seven | Before | Now | Collectives |
|---|---|---|---|
| A strip of 50 by 4 cells | 9 to 23 ms | 2.5 to 3.3 ms | None now |
| 700 by 4 | 28 to 33 ms | 19 to 22 ms | None now |
| 50 by 0.5 | 12 to 14 ms | 11 to 26 ms | As before |
| 700 by 0.5 | 52 to 58 ms | 51 to 59 ms | As before |
| A line of 50, and of 700 | | 1.7 to 2.5 ms, and 4.2 to 4.8 ms | None |

So a polygon that really is thin costs what it did. The gateway takes 1.2 ms for such a strip, and 4 ms for a jagged coast of 250 corners, where it took 0.9 and 1.8 ms.
