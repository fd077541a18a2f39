# Waits, capacity, and four choices in the tree

This describes commit 61162b4 or earlier. Much of that design was replaced: see [boundary-lane](boundary-lane.md).

Figures are from otherwise idle 32-core AMD EPYC virtual machines, with spare cores for agents, by
`python -m experiments.speed.trade`. The losers are in `experiments/speed/variants/`. A figure is one run of 3 to 8 s,
so a p99 can be off by half. "Failed" means that over 1% were refused or stale. Waits are in ms.

## Where it stands

| Standard load | p99, by run | In-band |
|---|---|---|
| 34 ms steps: baseline dc2d7c2; dc42114 in turn with it | 15.4, 12.4, 8.2; 9.5, 6.5, 11.6 | |
| 25 ms steps, b303a98, every answer replayed | 7.5, 5.8, 5.3 | 55 |
| 91 ms steps | 9.6, 8.4, 9.5 | 152 |
| 630 to 720 ms steps | 7.3, 10.4 | |
| 32 ranks on one node, two a core, a2f3628 | 10.8 (254 at 2,000/s) | |

| Gateways | Asked a second | Served | p99 | CPU %: gateway, station, agent |
|---|---|---|---|---|
| 1, baseline | 3,000 | 1,220, 1,792, 1,938 | failed | 95, 36, 31 |
| 1, dc42114 in turn with it | 3,000 | 2,110, 2,778, all | failed, failed, 37 | 93, 44, 32 |
| 1, b303a98 | 2,500; 3,000; 4,000 | all; all; 2,637 | 20; 40; failed | 90, 45, 36 at 3,000 |
| 3 | 4,000 | all, all, 3,591 | 35, 31, failed | 57, 79, 48 |
| 3 | 6,000 | 5,461 | failed | 67, 84, 58 |

One gateway misses 4,000 a second. Three meet it in two runs of three, and then the station is the limit. Step time is
over 5% at these rates ([overhead](speed-overhead.md)). A mean reply is 95 kB, and nearly 60% of a busy gateway's samples
are in socket calls and the event loop. Links now read a large message straight into its own buffer, which saves two
copies a hop. No other line is over 3%.

## The choices

Each entry is p50, p99, then CPU % of the gateway, a station and an agent. The large tree has 128 nodes of one rank,
in cells of 32, with agents sharing 15 cores. All at a2f3628, which paused 2.6 ms between rounds in that tree.

| Variant | Desk, 400/s | Desk, 2,500/s | 128 nodes, 400/s |
|---|---|---|---|
| As built | 2.6, 5.6; 21, 15, 12 | 5.2, 28; 81, 49, 34 | 4.9, 18; 22, 24, 3 |
| Ask every node | 2.7, 6.8; 21, 20, 15 | 12, 45; 85, 58, 39 | 6.5, 20; 25, 50, 5 |
| Always send at once | as built | as built | 2.8, 12; 20, 23, 3 |
| Tick of 2 ms | 2.7, 6.3; 23, 16, 11 | 303, failed; 98, 27, 23 | |
| Tick of 10 ms | 9.2, 17; 20, 12, 10 | 136, failed; 92, 34, 26 | 9.5, 24; 22, 23, 3 |
| Stations always merge | 3.0, 8.2; 21, 20, 11 | 4.2, 16; 72, 61, 33 | 4.8, 18; 22, 24, 3 |
| Stations never merge | as built | as built | 4.9, 19; 26, 22, 3 |
| Cells of 8 | | | 5.1, 23; 32, 7, 3 |
| One cell of 128 | | | 10, failed; 19, 70, 3 |

- **Skip by summaries.** It halves a station's work in the large tree. Ownership followed the curve, which favours it.
- **Send at once.** We expected a tick to raise capacity. It spared the station and agents, but not the gateway, which
  is the limit. The pause saved nothing at 128 nodes either, so it now starts above 150. We did not try larger trees
  or slow links, where a round costs more.
- **Merging** moves about 10 points of CPU from the gateway to the station. That wins with one gateway near its limit,
  but with three the station is the busier. Up to four partials still pass through.
- **Cells of 32** balance the gateway against its stations.

Summaries of a static field now last from frame to frame, until the field or the node's layout changes. The standard
load asks for none, so this is tested but not timed. A changing field with no solver bounds is still scanned whole.
