# Stock views on inputs that nobody had tuned to

`python -m experiments.views.kinds` times each view through both Python clients, HTTP and the command line. It uses meshes of 8 million cells that are dealt out at random, as a stack,
as lists, with nested levels and in 3-D, and sets of 200 and of 2 million points. Medians of seven calls in ms, by the blocking client, on a busy machine.

| | Before | After |
|---|---|---|
| A maximum of 2 million points: in a small box; in a polygon of 100 vertices | 10.4; 86 | 5.6; 22 |
| Their rows: in a small box; in the polygon | 12.5; 58 | 5.0; 20 |
| A line across 31,000 scattered patches | 5.4 | 0.8 |
| Any other view of a mesh | 0.6 to 10 | Not changed |

- **Points in a region were the worst gap.** NumPy made several passes over the positions for a box, and sorted them all by y for a polygon. One loop now tests each point, against only the edges in its band of y.
  A test holds it to `Region.contains` on edges and corners. Every query still reads every position: an index would have to be built again whenever the points move.
- **A line** ruled patches out in groups of 16, which says nothing when they are scattered, and then searched each one for its samples. A test in floating point, with a cell to spare, now comes first.

The asyncio client is within the noise of the blocking one. HTTP adds about 0.5 ms, and 4 to 8 ms for a window as JSON. The command line takes 230 to 640 ms, which is its imports.
A polygon adds 1 to 2 ms to any view. Checking and planning it takes a gateway 0.4 ms when warm. Sums and maxima of the whole nested mesh take 5 to 7 ms, where other meshes take 1 to 2.5, since they need two rounds.

## Probes of many points

At f1502234, 30,000 points in 15 probes took up to 13 s on 20,000 patches, and their user was then held back for 135 s. A profile showed why: to the kernel each point was a line's segment, and each segment went through all the groups of patches.
The kernel now sorts 64 points or more by x, and goes through the patches once. These are with two nodes on a busy machine:

| For 15 probes of 2,000 points | Before | After |
|---|---|---|
| From frames, s | 0.29 to 0.36 | 0.17 to 0.28 |
| In the kernel, for one probe on one node, ms | About 12 | About 2 |
| At boundaries, in steps | 9 | 10 |

The probes were sent one after another, so at boundaries the steps set the time. Neither before nor after the change was the user held back, in four rounds at boundaries or twelve from frames. So the 13 s and the 135 s had already gone with other work, or need a slower host.
A scatter of 4,000x6,000, which had taken 28 s, was acked in 0.8 s and applied 0.8 to 1.4 s later, with no change.
