# One way to write cells

61162b4 wrote to meshes in three ways: batches of boxes by slices, the same compiled with Numba, and masks for all else. Agents and
ranks also held entries in runs to feed the batches. That was about 650 lines for thousands of commands a second, where people
send a few. One of the ways raised SIGFPE on a NaN outside the region, in a solver that traps.

Now a write finds the cells of each patch within the region's bounds, puts patches with the same cut in a block, and changes each block
with NumPy. Polygons and scatters use the same blocks. A whole batch runs with the processor's traps masked.

`python -m experiments.speed.commands`: CPU microseconds for one command, with cold caches and a new layout, on 484 patches of 32x32. The two
columns of a row ran at the same time on a busy machine.

| Command | 61162b4 | Now | Warm, 61162b4 | Warm, now |
|---|---|---|---|---|
| Set a parameter | 121 | 121 | 7 | 7 |
| `add`, on another rank | 336 | 165 | 10 | 12 |
| `add`, 1 patch | 450 | 243 | 20 | 23 |
| `add`, 25 patches | 514 | 376 | 58 | 100 |
| `add`, all | 1,079 | 1,294 | 287 | 854 |
| `set`, all | 723 | 731 | 30 | 321 |

The first version searched in NumPy (71d37ab). It was no quicker than 61162b4 when cold, and three to ten times slower when warm: it made a dozen
small array calls. So the search, and only the search, became a kernel.

The aim was a third of the fixed cost, and this is about a half. What is left is mostly the path that a parameter takes too: some 25 Python calls,
each missing the cache. Moving the arithmetic into C would not change that, and would give cells and points two sets of rules for limits.

A small write to a lent static field still copies the whole array if the mesh has ghost cells, and the first two times if it has none.

## Periodic ghosts

A region chose ghost points by their own positions, so a periodic image was not written with its owner. Wrapping positions into the domain
would be wrong for points that have drifted out of it, and can't tell an image on the high edge from a plain ghost there. So the ranks ask
each other, in one to three reductions: about all ghosts if there are up to 4,096, and otherwise about those on or beyond an edge.
