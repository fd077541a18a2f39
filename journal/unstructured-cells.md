# Unstructured cells

## The problem

Triangles could be declared only as points. They had no probe, line, window or export, and a mean over DOLFINx's graded nodes gave 18.35 for a true 3.93.
The names of the three kinds of object were compared in about thirty files, mostly as "points, or else a mesh", so a fourth kind would have taken
another's branch in each. They now ask one table, `model/kinds.py`.

The aim was that a window on a million triangles should cost a rank at most three times one on boxes. **That is met only for a window of the whole mesh that
is asked again** (2.0 to 2.8 times, in the last two runs). Closer windows cost 2.8 to 7.5 times, since boxes send each cell once. New ones cost 20 to 60 times.
[Later work](solvers-testing.md) changed the search, and added a check of ghosts. [The last section](#new-windows-a-third-time) has the present costs.

## One answer on an edge

The first three were reasoned through, and not built.

| Option | Verdict |
|---|---|
| The solver's ids break ties | Every solver must keep global ids through refinement, and the answer depends on its numbering |
| A rasteriser's top-left rule | It is watertight only if edges match. A hanging vertex leaves cracks, and two walls of the domain belong to no cell |
| Closed cells, with every tie sent to the gateway | A window that is aligned with a regular mesh has all its samples on edges, so it triples in size, and no sample proves itself whole |
| **Nudge the sample by 2^-40 of the coordinates, in an odd direction** | Chosen. Nearly every sample then lies firmly in one cell, and counts towards the proof by area. Only those on a rank's rim are sent as ties |

A tie is withdrawn if a silent node's cover touches it, since that node may have the firm claim.

## Sums over vertices

Owners alone can't weigh their vertices, because the cells round one lie on several ranks. Exchanging weights would make `set_topology` collective.
So each rank weighs every corner of its own cells, ghost or not, and only the count goes by owners. That needs ghost vertices to be current, as interpolation does anyway.

Forgotten ghosts would count twice in silence, and there is no cheap fingerprint as there is for boxes. So `ghost` has no default when there are several ranks.

`experiments/cells/dolfinx_check.py` compared two ranks of DOLFINx 0.10.0 with its own assembly and evaluation, on 96 by 96 graded squares:

| | Triangles | Distorted quadrilaterals |
|---|---|---|
| Mean | 3.929088892558573 | 3.92837186070682 |
| Its own | 3.929088892558579 | 3.928371860706822 |
| Vertices counted, of 9,409 | 9,409 | 9,409 |
| Greatest difference in a window, of values up to 100 | 1e-10 | 1e-14 |
| Vertices written, and its own count | 2,813, 2,813 | 3,114, 3,114 |
| Ghosts equal their owners after the write | Yes | Yes |

That check also found that conda-forge's Python could start no simulation, for lack of `os.memfd_create`.

## Finding cells

Uniform bins fail on meshes that are graded a thousandfold, as coastal ones are. The index is therefore a packed tree of boxes in Hilbert order, eight to a node.
A window goes down it once, as ranges of samples. Figures are from `python -m bench cells`, on a machine whose load moved them by up to twice.

| Change | Before | After |
|---|---|---|
| Keep each question's cells until the mesh changes | 12 ms | 0.65 ms |
| Sum 256 rows at a time, in place of the point sets' compensated loop | 8.3 ms | 0.9 ms |
| Pass over runs that can't hold the maximum | 2.3 ms | 0.8 ms |
| Build a cell without the stalled stores that `perf` showed | 12.2, 12.3 ms | 10.0, 13.7 ms: no gain that could be seen. Kept, as it is no longer |
| Ask for the next leaves' memory early | The same | 12.2, 12.2 ms. Dropped |

The guess had been 4 ms for a new window, and it is 12. About 45% of that is the descent and 55% the tests. The cells' boxes cover the domain 2.3 times, so each sample tests
over two cells. Three times boxes would be 15 ns a sample, which is about one mispredicted branch and one test. Only a lookup raster with many pixels to a cell could come near that,
at hundreds of bytes a cell. It was not built.

A gather sends each cell with its corners, 88 bytes, so that chunks need no ids. That is eleven times its one value. Sending each rank's vertices once would be the next gain there.

## The budget

The index is built inside the first question that needs it, so it is charged as that question is, and a run that nobody asks builds none.
`experiments/cells/budget.py` has a million triangles, 100 ms steps, and one client who asks for windows without pause. Each row is one run of 30 s.

| Lane and load | Quiet step, ms | Busy step | Windows a second | Longest wait, s |
|---|---|---|---|---|
| Boundary, the same window | 100.3 | 101.0 | 9.9 | 0.14 |
| Boundary, each one new | 100.3 | 104.7 | 3.9 | 0.91 |
| Boundary, the same, with a new mesh every 50 steps | 101.8 | 102.7 | 9.8 | 0.22 |
| Frames, the same. The agent had a spare core | 100.7 | 100.5 | 1,034 | 0.13 |
| Frames, each one new | 100.6 | 100.5 | 77 | 0.12 |

A mesh that is declared at every look (`frames moving`) made busy steps take 105.6 ms. A frame's estimate left out the audit, and the first frames' left out the declaring too, so frames were tried though they could not fit.
Counting the audit alone gave 106.2. With both counted from the second frame on it is 103.9, and the ranks answer, once in two seconds.

With four million triangles the first window took 0.67 s, which is nearly the 0.7 s after which a node counts as silent. An agent builds the index of more than a million cells in a thread.

## New windows, a third time

**Three times boxes is still missed.** A new window on cells fell from 12 to 27 times boxes to 9 or 10, and on vertices from 15 to 29 times to 13 to 17.
`experiments/cells/compare.py` asks two checkouts the same windows in turn, and requires the same bytes. These are median CPU ms, old and new, on a machine whose load moved them by half. No mesh but the first and the third was tuned to.

| A million cells | Whole | A tenth | A thousandth | Whole, on vertices | A tenth | A thousandth |
|---|---|---|---|---|---|---|
| Boxes | 0.42 | 0.18 | 0.08 | | | |
| Graded triangles | 5.2, 3.7 | 3.0, 1.5 | 2.2, 0.81 | 6.4, 5.4 | 3.6, 2.3 | 2.4, 1.4 |
| Shuffled | 6.9, 4.5 | 4.6, 2.1 | 2.8, 0.96 | 9.6, 7.1 | 6.1, 4.0 | 4.0, 1.9 |
| Delaunay, along a coast | 7.0, 4.9 | 4.2, 2.2 | 2.1, 0.79 | 8.0, 6.5 | 5.7, 4.2 | 3.0, 1.7 |
| Slanting slivers | 3.4, 2.9 | 3.3, 3.0 | 8.1, 3.2 | 2.4, 2.0 | 4.3, 3.7 | 9.1, 3.8 |
| Quadrilaterals | 7.1, 4.7 | 3.3, 1.6 | 2.0, 0.71 | 9.8, 9.9 | 9.6, 8.5 | 8.4, 7.0 |
| Mixed | 5.2, 3.8 | 3.9, 2.0 | 2.6, 0.90 | 9.2, 9.1 | 6.5, 5.7 | 4.5, 4.0 |
| Rivers, a tenth of the cells | 1.3, 1.2 | 1.4, 0.98 | 0.54, 0.60 | 1.8, 1.5 | 1.5, 1.1 | 0.48, 0.56 |
| Only 20,000 triangles | 2.5, 1.6 | 1.5, 1.3 | 1.2, 1.1 | 3.4, 2.1 | 2.9, 1.8 | 2.7, 1.8 |

**The limit.** With its cells known, a window already costs 1.9, 3.1 and 4.4 times boxes. A scattered cache line takes 6 to 8 ns, and a search must read at least one more for each of 64,000 samples, so the whole mesh's floor is about three times.
A lookup raster needs two such lines, which is four times before any arithmetic. A walk from the last sample crosses 4.4 triangles, and would notice no overlap. Neither was built.
Of the whole mesh's window, about half is now testing leaves, a fifth descending, and a seventh reading values. Values in quadrilaterals are bound by Newton's method.

| Change, on graded triangles | Before, ms | After | Verdict |
|---|---|---|---|
| List runs natively, with 32-bit rows; test in two stages, with no branch (`sample_by_sample.c`) | 3.9, 2.7, 1.7 | 2.9, 1.7, 1.4 | The runs stayed |
| Cut lines by a leaf's sides and fill spans, if it has over 8 samples | 2.9, 1.7, 1.4 | 3.1, 1.3, 0.77 | Kept. With 4 or 16, the same |
| Spans for every leaf | 3.1, 1.3, 0.77 | 4.9, 1.4, 0.74 | Dropped |
| One stage of test again | 3.1, 1.3, 0.77 | 3.1, 1.4, 0.76 | Kept, as it is shorter |
| Shares in blocks, on vectors (vertices) | 7.4, 3.1, 1.4 | 6.3, 2.4, 1.1 | Kept |
| Keep only 4 MB of what was asked once (vertices, whole) | 5.3 | 4.1 | Kept. A question that comes back late is searched for twice |
| Ask for each leaf's memory during the descent (whole) | 3.6 | 3.6 | No gain seen |
| Align the index, and ask for child nodes early (whole) | 3.6 | 3.4 | Kept, though that is near the noise |
| Read doubles natively (shuffled) | 5.1, 2.8, 1.1 | 4.5, 2.1, 0.96 | Kept |

The guess that mispredicted branches were the limit was wrong: only doing less arithmetic helped. Page faults were the surprise, since each new window was kept in fresh memory.
The untuned mixed mesh caught a negative zero, which sent its triangles to the exact test and made it half as slow again as before.
`experiments/cells/digests.py` got the same cells and shares from the old code and the new, for 92,473 searches of 3,000 random meshes.
