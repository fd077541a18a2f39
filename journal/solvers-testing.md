# Steering other solvers, and mending what that found

A model that had built none of this wrote solvers and checkers to the manual, so the findings and their ranking are model-labelled.
It was not blind: it had read the source for unstructured cells, to mend three known faults first. The programs are in `experiments/solvers/`.

## What was checked

Each solver runs as real processes, and each reply is compared with its own values at that step. Except for ANUGA, Landlab and Veros, the budget was 90 or 100%, so this says nothing of overhead.

| Solver | Ranks | What matched |
|---|---|---|
| scikit-fem round an island, refined, moving and repartitioned, in NumPy, JAX and PyTorch | 3 | Samples, integrals, regions, expressions, tracks, records, GDAL, VTK, writes and their ghosts, a frozen and then killed agent. A resume on 2 ranks and a replay on 1, to the bit |
| Two nested levels that regrid, in JAX and PyTorch, stacked and listed | 2 | Twelve views of floats, integers and flags, writes, groups, a track, a record and a gather |
| A stretched C-grid with land, a 1-D channel, and mixed clockwise cells in degrees past 180 | 3 | Samples, sums and writes of four associations, flux, NetCDF, GDAL, tracks, records, a dead agent. A resume and a replay, likewise |
| C and Fortran, with cells and faces | 3 | Sums, a track, and writes to ghosts and shared faces |
| A BMI model with eleven grids, and Landlab | 1 | Extremes and their places, probes and writes; Landlab's volume, window and a write |
| ANUGA; Veros | 2; 1 | The volume after a write; a write, the mean and the fastest current |

No GPU was used. The first three also ran with `AS_DEVICE=1`, which sends arrays on the CPU the way of a device's.

## Faults, worst first

All are mended, and all but the last two rows have tests.

| Fault | Now |
|---|---|
| A scatter to cells sampled, lost the integral, and said `applied` | Exact overlaps, and the methods of boxes. On vertices, sampling must be asked for |
| A forgotten ghost counted twice in sums, and so did a folded cell | The ranks audit their rims |
| A cell from longitude 179 to -179 spanned the globe | Refused |
| A write of two cells to an `expand`ed tensor changed eight, and said `applied` | Rejected |
| A count or a rank, given as `ghost`, was taken as true | Refused |
| A triangle padded by its first corner was a quadrilateral, with another centre. A masked corner was used | Both are triangles |
| Tracks lacked samples on the rim | The ranks settle them as a window does |
| On a 1-D mesh, `probe([x0, x1])` was read as one point | Refused, with the cure |
| A gather of cells could not be scattered | It goes back by position, or is rejected whole |
| A BMI raster with a negative spacing was not shown | It is a mesh of quadrilaterals |
| Masks on coordinates were ignored | Refused |
| A sparse tensor raised `TypeError`, and bfloat16 was given a cure that can't work | Both name the cause |

## Who owns a cell

Only the last was built.

| Option | Verdict |
|---|---|
| A fingerprint that adds up | None was found: a doubled cell has the same outline as a separate pond |
| Each sum carries hashes of the rim | About 26 MB a query for 4,096 ranks of 10,000 cells, and it misses shares that are rings |
| Ranks send the centres of their rims to those whose bounds hold them | Exact for copies. It takes 38 to 46 ms for a million cells, so it is paced |

Only weighted sums are refused, since a tangled mesh is just when its owner wants to look. A communicator other than mpi4py's takes a broadcast for each rank, which has not been timed on many.

A track can't fold a rim sample alone, since another rank may have the better claim. So it takes one reduction a step, and more only when the claims change.

A mean over a vertex's share needs the cells of other ranks, and stock writes send no messages. So that is refused rather than approximated.
For a million triangles, a mean of rasters of 100, 1,000 and 5,000 on a side took 0.2, 0.4 and 1.2 s, and kept the integral to 2e-11. A sample took 0.05 s, and a gather 0.8 s to go back.

## A new window

The aim is three times the cost on boxes, which is 0.7 to 1.0 ms for the whole mesh. **It is still missed.** The cost fell from 42 times boxes to 16, and on vertices from 60 to 26.

The floor is above the aim. With every cell already known, reading and sending 64,000 values takes 2.3 to 2.7 times boxes. Merely reading the index once takes 0.7 to 1.0 ms more.
So a search of this kind can reach about six times. Closer windows would also have to send each cell once, as boxes do.

The old search was limited by its work for each candidate: five dependent reads and several branches. Now a leaf holds its cells' corners in 16 bits, in place of their boxes.
Eight are tested at once, and only a sample within a tick of an edge reads the mesh. The index shrank from 22 bytes a cell to 18, and its building rose from 44 ms to 74.

These are medians of the search alone, in ms, with cold caches. Designs took turns in one process. The last two rows are from a busier run, in which the first took 12.7, 4.4, 1.4, 1.7 and 0.14.

| Design | Whole | A tenth | A thousandth | Rivers, whole | Rivers, a thousandth |
|---|---|---|---|---|---|
| A box for each cell | 8.2 | 2.8 | 0.88 | 1.1 | 0.17 |
| Sketches, with plain loops | 3.6 | 1.5 | 0.62 | 0.63 | 0.22 |
| **The same, and one branchless loop for leaves with up to 2 by 2 samples** | 2.6 | 1.5 | 0.71 | 0.54 | 0.26 |
| Sketches, with masked stores in place of branches | 5.2 | 2.4 | 1.9 | 1.3 | 0.44 |
| Sketches, with plain loops | 5.1 | 2.1 | 0.99 | 0.94 | 0.22 |

The guesses that memory was the limit, and that masked stores would beat a branch, were both wrong: warm and cold caches cost nearly the same.
Rivers keep a tenth of the cells, and there a close window lost a little. On 600 random meshes, 11 million samples got the same cells and shares from the old search and the new.
