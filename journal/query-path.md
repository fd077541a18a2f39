# The path of a query in the frame lane

**Problem.** With lent arrays and spare cores, the tree took 2.7 times the CPU of a bare tree that carries the same bytes, and the median wait
was 3.6 times as long. The aim was 1.5 times at 400 queries a second, and twice at 4,000. And with 32 ranks a node, an agent took about 800 µs for a query.

## Where it stands

Both runs were on six cores of a 32-core virtual machine at a load of 7 to 19, where a hop took 150 µs, twice as long as on Desk's. Each side had 40 s. A busy host slows the bare tree's
extra hop too, so these ratios are likely to be better than Desk's, which was not run. Waits are in ms, CPU is in µs a query, and ratios have 95% intervals.

1. `python -m bench roofline --nodes 1 --ranks-per-node 1 --patches 976 --work 2 --rounds 8 --turn 5 --commands 3 --boundary 0`
2. `python experiments/query/roofline.py --rounds 8 --turn 5`: Desk's mesh and four nodes, on still water. Two agents share each core, and the bare station shares the ranks'.

| | 1. Bare; Livesteer | Ratio | 2. Bare; Livesteer | Ratio |
|---|---|---|---|---|
| 400/s, all served: median | 1.63; 2.03 | 1.24 (1.10-1.46) | 1.79; 2.42 | 1.35 (1.19-1.54) |
| p99 | 9.9; 7.2 | 0.72 (0.65-0.85) | 10.1; 9.3 | 0.91 (0.81-1.03) |
| The tree's CPU | 837; 907 | 1.08 (1.01-1.17) | 935; 1,362 | 1.46 (1.40-1.52) |
| 4,000/s: served | 100% | | **92.3%** | |
| p99 | 10.3; 15.9 | 1.54 (1.39-1.78) | 23; infinite | |
| The tree's CPU | 286; 295 | 1.03 (0.99-1.07) | 390; 467 | 1.20 (1.12-1.26) |

**With four nodes, 4,000 a second is missed.** Three shorter runs served 97.0, 99.7 and 99.7%. [What holds it](query-capacity.md#what-holds-4000-a-second) is the gateway's one core.
An earlier run of the first kind, with `--work 1` and 8 s a side, gave 1.78 for the median at 400 a second, so that row is not settled either.

## Three changes, each by itself

Runs in turn differ by a quarter, so each pair ran at the same time on the same cores: `python experiments/query/cost.py --at TIME --seconds 7`, with four nodes and 400 queries a second.
Two copies of one commit differed by 0.2, 3.5 and 7.7%. The figures are µs a query, before and after.

| Change | The gateway | The tree | Gain in the tree's CPU; in the median wait |
|---|---|---|---|
| No station for a few local nodes (3f9de64; timed at c1aae61, against `--cell-size 32`) | 338, 388; 337, 421; 377, 466 | 972, 768; 957, 823; 1,035, 888 | 14 to 21%; 15 to 29% |
| Heaps in huge pages (b2c3d90) | 564, 525; 590, 563; 562, 555 | 1,009, 930; 1,047, 988; 989, 965 | 2 to 8%; -6 to 11% |
| Fewer calls (b2c3d90 to c1aae61) | 553, 439; 556, 439; 554, 423 | 981, 823; 1,007, 845; 979, 820 | 16%; 21 to 22% |

**Huge pages** were within the control, and an earlier trial had dropped them, so eleven more pairs ran from one copy of the code. In five, the kernel's count was read, and showed 6 to 18 MB of each role in huge pages.
Those gained 5.2 to 7.8% of the tree's CPU. Of the other six, one gained 7.9% and five nothing. Perhaps the kernel had no huge pages to give them, but that was not looked at. None lost over 0.4%, so it stays.
It is left off where a machine has over 32 nodes, whose roles must go on sharing their pages.

**Fewer calls** is many small changes, which were timed only together. Plain arguments are checked in one call, the client makes lines and layouts as it does windows, and a query that finds none in flight goes at once.
It also let the loop read the links, which c1aae61 undid after three pairs had shown the gateway 4 to 6% slower. Three new pairs showed it 3% slower, and 4 and 5% faster, so the older way stays for want of a difference.

## An agent with many ranks

Each batch looked up every rank's array of each field that it used. Each look was also added to the list that is checked afterwards, so the list grew all through a frame.
Now the tables alone say which ranks matter. A rank's frame, header and array are found when a kernel first opens them, once for each frame. The ranks' control words are mapped side by side,
so the least of 32 is one strided read. With 32 ranks of 488 patches and 120 queries a second, in mean µs with timers on:

| | Before | After |
|---|---|---|
| Finding arrays and bounds, for a batch | 108 | 53 |
| Checking them afterwards | 70 | 11 |
| Looking for receipts (median) | 45 | 7 |
| All of an agent's time for a query, at 120/s; at 400/s (no timers) | 885; 849 | 676; 499 |

The last row is one run of each commit at the same time, and includes the changes below. **The cost of a frame did not fall measurably.** After a regrid, reading 32 headers and tables takes 1.3 to 2.1 ms,
and the table and its cover 0.7. Ranks could work out their own covers, but then the step would pay. Of what is left, a third is the kernels reading cold cells, and 38% is the interpreter.

## The gateway

Before those changes its profile was flat, as it [still is](query-capacity.md#what-holds-4000-a-second). At 400 a second, in mean µs: checking and planning 69, receiving 41, admitting 40, making and sending the batch 74, taking the answer 40, finishing the view 37,
and the reply 68. The same code takes 2.5 times as long at 400 a second as at 4,000, because the core sleeps between queries. The 20 ms sweep and the reports take 8 µs a query together, so I left them.

| Attempt | Result |
|---|---|
| Links on one machine had sometimes [fallen back to TLS](links-security.md) | Fixed |
| Reading 128 kB at once, not 16; copying parts under 32 kB into the message; no NumPy in probes and maxima; fewer comprehensions | 3 to 6% off each role at 400/s, kept. Runs in turn could not show it, since they differ by 25%. Three pairs of runs on the same cores at the same time did |
| Huge pages for the roles' heaps, on the guess that a cold core misses in its TLB | Gateway 464 and 463 µs, against 512 and 431. Dropped then, and taken up once pairs of runs showed a gain |

## A lone station inside its gateway

`experiments/links/inside/` runs the real station in the gateway's process, and passes messages as objects. Two nodes, two runs of each in turn:

| µs a query: gateway, station, agents | Apart | Inside |
|---|---|---|
| 400/s | 502, 243, 365; 499, 253, 374 | 519, 0, 283; 581, 0, 346 |
| 3,000/s | 221, 89, 151; 222, 85, 155 | 228, 0, 126; 243, 0, 136 |
| Median wait at 400/s, ms | 1.7; 1.5 | 1.1; 1.4 |

That is a fifth less CPU, and I had expected more of it to move into the gateway. It was not adopted. Leaving the station out gains as much with no second way of passing messages, so up to eight local nodes now
dial their one gateway. The gateway, which saturates first, gets 15 to 25% more to do at 400 a second. At 4,000 it used 84% of its core with a station and 86% without, in one run each.
Runs that `livesteer init` lays out keep their stations, and the simulator runs both shapes.

## Compressing windows

`python experiments/links/compression.py`, on the blocks that nodes really send. The last column sets the CPU time against 3 s/GB for sending between virtual machines.

| Field | Way | Times smaller | To compress; to expand, s/GB | Sender's gain, s/GB |
|---|---|---|---|---|
| `level` | LZ4 | 1.21 | 1.41; 0.79 | -0.89 |
| `level` | Bytes shuffled, LZ4 | 1.38 | 0.68; 0.34 | +0.14 |
| `level` | Bytes shuffled, Zstandard | 1.56 | 2.76; 1.06 | -1.68 |
| `speed` | Bytes shuffled, LZ4 | 3.45 | 0.47; 0.30 | +1.66 |

A field that varies everywhere gains a node nothing, and it would add a compiled dependency to every node. `dtype="float32"` halves any window for no work, so compression was left out. It was not tried between machines, where 27% fewer bytes would shorten a window's wait.
