# The flood: why moving patches costs the tree nothing

A directory of owners must hear of every patch that moves, and is wrong until it has. Here a node reports only a bitmap
of the tiles that it touches, once a frame, and a query is routed by the bitmaps of the very frame that it asks about.
These runs check that this holds up, and put a number on the other way. The machine had 32 cores, and other work.

## Traffic and retries

Bouts of three regrids alternate between moving 0.015% and 15% of the patches, under one unbroken load. At 2 million
patches that is 300 against 300,000. Those are the shares asked of Saltmarsh; merges move some more. Bytes are what the
gateway receives as reports and rosters.

| Nodes, ranks, ownership | Bouts | Bytes a frame, 300 moved | 300,000 moved | Ratio | Retried |
|---|---|---|---|---|---|
| 1,000, 4,096, curve | 2 and 1 | 25,888 | 26,486 | 1.02 | 0 |
| 128, 128, scattered | 8 and 7 | 5,873 | 5,856 | 1.00 | 0 |
| 4, 8, curve | 1 and 1 | 1,536 | 1,539 | 1.00 | 0 |

```
python -m bench crowd --duration 20 --flood 40 --replay-ranks 24
python -m bench crowd --nodes 128 --ranks 128 --ownership scattered --duration 1 --flood 130 --rate 20 --replay-ranks 0
python -m bench flood --nodes 4 --ranks 8 --duration 60 --rate 200
```

Two scattered runs, on 4,096 ranks and on 8, had steps of 3 s and ended before a large bout did. Frames are counted as
the steps that replies came from, so too light a load undercounts them: at 40 queries a second and 14 ms steps, a first
trial showed 4,559 against 2,971 bytes a frame, where bytes a step were 767 and 743.

## Waits in the second after an upheaval

| Run | Step | Steady p99 | After | Ratio | Queries after |
|---|---|---|---|---|---|
| 3,900 patches of 32x32, 8 ranks, curve, 400/s | 32 ms | 16.1 ms | 15.7 ms | 0.98 | 5,411 |
| The same, scattered | 126 ms | 38.8 ms | 35.0 ms | 0.90 | 4,843 |
| 2 million, 128 nodes, scattered, 20/s | 0.7 s | 85 ms | 81 ms | 0.96 | 384 |
| 2 million, 1,000 nodes, curve, 40/s | 1.1 s | 109 ms | 116 ms | 1.06 | 175 |
| 2 million, 4 nodes, curve, 200/s | 2.0 s | 745 ms | refused | **miss** | 549 |

The first two rows are from `python -m bench flood --ranks 8 --patches 3900 --patch-size 32 --work 3`. Only they have
enough queries for a p99, and they move 585 patches, not 300,000. In the last row each agent has 500,000 patches, 30
times the full size's largest node, and is overloaded even when steady: 0.8% of queries were refused then, and 2.9% after an
upheaval. No checked answer was wrong in any run.

## Registering each patch instead

`python -m experiments.registration.per_patch` sends a regrid's moves to a directory of 2 million patches, in one
message from each of 1,000 nodes. It has every advantage: loopback, 10 bytes a move, no splits or merges, no replicas,
and encoding left out. Times are medians of five, on the busy machine.

| Directory | Moved | Bytes | Stale for | Its memory |
|---|---|---|---|---|
| Sorted arrays | 300 | 4.0 kB | 1.6 ms | 22 MB |
| | 60,000 | 604 kB | 19 ms | |
| | 300,000 | 3.0 MB | 24 ms | |
| A dict | 300,000 | 2.7 MB | 145 ms | 192 MB |
| Summaries, as built | any | 26 kB a frame | never | 4 frames a station |

An upheaval's regrid costs the directory **113 times** the bytes of a frame's summaries. Summaries go with every frame,
though, so over the four steps of a regrid cycle the gain is 28 times, and 6 times at the usual 3%. When only 300 patches
move, the directory wins on bytes. Its real cost is the stale time, in which queries go to the wrong node.
