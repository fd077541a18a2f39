# What a query costs a node before it reads anything

This describes the Numba kernels, and its experiments run at commit 61162b4. `views-native.md` says what replaced them.

**Problem.** Most nodes have little or nothing to add to most queries, and a node may have 32 ranks and 16,000
patches. Per-rank or per-patch Python would cost more than the reading.

**Choice.** One table of all a node's patches, and for each field a small table of addresses and strides. A compiled
kernel then serves every rank and any storage in one call. The price is raw addresses, so every shape is checked
first and no index comes from a field's values. All mesh views also passed on 380 random meshes with Numba's bounds
checks on; those check the tables and buffers, not the raw reads.

There is no spatial index, only a bounding box for each 16 patches in the order that ranks hold them. An index would
be rebuilt every four steps, for a handful of queries. A probe of 16,416 scattered patches takes 13 microseconds.

## Warm figures

`python -m experiments.views.stages`: about 1,200 patches a node, curve ownership, a region a fifth of the width, a
new frame every fourth query. Median microseconds, on a shared 32-core EPYC at a load near 12.

| View | Plan | A node with nothing | The busiest node | Finish |
|---|---|---|---|---|
| probe | 4 | 1 | 15 | 2 |
| line, 800 samples | 10 | 2 | 44 | 5 |
| window | 14 | 4 | 200 | 111, or none if packed |
| max of speed, with bounds | 8 | 2 | 75 | 4 |
| sum of speed | 12 | 3 | 1,562 | 4 |
| layout | 9 | 2 | 23 | 38 |

A line's plan first computed every sample's tile in NumPy, and cost about five times a maximum's. Samples are
monotone along each axis, so it now covers the line with a chain of boxes, as many as the root of the node count.

## Cold figures

I tuned warm, which was the wrong case: an agent that shares a core runs after the solver has emptied every cache.
`experiments.views.cold`, as it was at b81dfb5, passed over 100 MB before each call (`views-cold.md` has today's
figures). The first query of a frame then took 120 to
330 microseconds (up to 510 in noisier runs), five to ten times the warm figure for the light views.
No one thing dominates. Each distinct NumPy
call that I timed cost 13 to 15 microseconds cold and about 1 warm.

The table and its cover are built on every node after every regrid, queries or not, so that was moved from NumPy
(commit c2d4239) into one kernel:

| | NumPy | Kernel |
|---|---|---|
| 2,256 patches, warm | 126 | 58 |
| 16,416 patches, warm | 493 | 405 |
| 2,346 patches, cold, two noisy runs | 406, 432 | 324, 211 |

## Layouts of many nodes

With a limit of 4,000 and 1,000 nodes, asking each for the limit ships nearly every patch. A plain quota fails too:
the first 4,000 in order sit on a few nodes, and a cut-off guessed from each node's first rows is far too late. So a
node over its quota sends its 1st, 2nd, 4th... rows, which place the cut-off within a factor of two, and a second
round fetches up to there. For a million patches on 1,024 nodes (`python -m experiments.views.crowd`) the nodes send
0.9 to 1.0 MB in both rounds together, where all their rows would be 59 MB.

## The cost of Numba

Compiling takes 13 to 15 s once on a machine, and loading about 0.5 s. A process that has loaded the kernels has
150 MB resident, of which 63 MB is anonymous and the rest mapped libraries. Numba's cache watches only a function's
own file, while kernels take in helpers and constants from others. So a hash of all their sources is part of each
cached name; otherwise an upgrade could run old code on new tables.
