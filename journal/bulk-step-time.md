# What a gather adds to the step

These are the first measurements, and the reserves that came of them. `bulk-lean.md` has what 20 GB needed besides.

Figures are from otherwise idle 32-core AMD EPYC virtual machines, a fresh one for each series: 4 nodes of 4 ranks, with a
spare core for each agent. Intervals are 95%.

## The measurement

Spans of a few steps held different shares of regrids, which gave intervals of ± 30%. `bench.gather` now compares each
step with quiet ones at the same place in the regrid cycle. With no gather (`--do nothing`, 2 ranks) it read -0.4 ± 0.7%.
At 3 GB it mostly resolves 2 to 4 points. At 20 GB, with steps of 2 s, three minutes resolve only 7 to 12.

## The third step

In six runs of six at 3 GB, the third step of the first gather was longer: by 23, 24, 24, 28, 32 and 179%. That is when a
rank would have reused the pinned buffer, and had to allocate another. Nothing was charged for it.

| Option | |
|---|---|
| A fourth buffer for good | One more copy of each field, for runs that never gather |
| Keep one frame fewer during a pin | No allocation at all. But with one silent node, queries use the older frame. Built later, for long steps |
| The agent allocates after the pin | It has under two steps, and allocating took from 0.06 to 2.4 s a GB. Not built |
| **The agent allocates before the pin** | The third step then read -7 to +9% in eight runs of nine, and 23% in one |

The first gather is slower for it: 1.5 to 2.0 GB/s at 3 GB, and 0.4 on a machine that had just started. Charging that work
by CPU time stretched one 20 GB gather to 54 s, so a spare core is charged by size. Regrids during the allocation were
about 50% longer on such machines. We think that the agent takes the free pages that the host still backs; it is not shown.

**Some allocation is left.** With five fields of 50 MB on 2 ranks and gathers after 13 s pauses, regrids grew by 15 and 46%
in two runs, and steps by 9 ± 21 and 18 ± 15%. In one span of three that we traced, each rank took its reserve in 0.9 ms, and
then made two more buffers in about 100 ms. They may be the static fields' spares.

## The price of a byte

`python -m bench.gather --one-field`, with `--rate 100` at 20 GB, since 400 queries a second were partly refused there
with no gather at all. Every run is listed, but for three at 20 GB and 400 a second (+2, +12 and +19%).

| Field | Guess, s a GB | GB/s | Added, % | Others' p99 in ms, quiet and gathering |
|---|---|---|---|---|
| 3 GB | None | 1.8, 2.8, 2.7 | 0.2 ± 2.9, 2.6 ± 2.4, 1.8 ± 1.4 | 9 and 21, 17 and 14, 21 and 17 |
| 3 GB | **0.6** | 2.6, 1.8, 2.5 | 2.0 ± 2.7, 4.4 ± 3.2, 2.7 ± 2.3 | 77 and 16, 93 and 11, 18 and 21 |
| 3 GB | 0.3 | 3.0, 1.9, 2.7 | 10.5 ± 7.2, 1.3 ± 2.5, 1.4 ± 4.2 | 11 and 11, 35 and 34, 10 and 17 |
| 20 GB | 0.3 | 3.8, 3.4, 2.7 | 7 ± 7, 18 ± 12, 11 ± 11 | 26 and 41, 41 and 42, 34 and 44 |
| 20 GB, three gateways | 0.3 | 1.0, 2.9, 2.0 | 16, 3, not timed: 1 to 3 gathers | 20 and 30, 29 and 62, 47 and 64 |
| 64 MB, 31 ms steps | 0.3 | 0.41, 0.35, 0.66 | 0.8 ± 2.3, 2.0 ± 3.0, 3.8 ± 5.5 | 102 and 193; twice refusals in both |

In the first two rows the quiet p99 includes the load's start, which the benchmark now leaves out. In two of the three
rounds behind the other rows, the host withheld CPUs for 30 s or more.

A guess of 0.6 charges the step 0.06 s for each GB that a node sends. The 3 GB runs mostly paid 0.03, so we tried half.
The 20 GB runs then paid 0.08 to 0.21, and we went back. Holding those to 5% would take
 a guess near 1.5, and about 1 GB/s. Here all four nodes, the gateway and the
client share one memory system, which separate machines would not. More gateways gave no more.

At 0.6, three gathers of 20 GB with pauses of 16 s ran at 0.9 to 1.5 GB/s, and added 14, 7 and 2%; others' p99 went from 20 to
26 ms. Plain steps grew by 2%. The first gather's cost was in three regrids that took twice as long while agents were allocating,
on a host that took 5 s for each new GB. One rank also took 0.35 s to give its reserve back, where the others took 0.02.

## A scatter of 268 MB

`--do scatter`, 2 nodes on seven cores of a busy machine, with steps of about 33 ms. The step that applies it is 2.5 to 4 times as long.

| Agents | Seconds | Added, % | |
|---|---|---|---|
| On spare cores | 2.3, 1.9, 1.9 | 2.8 ± 3.9, 4.2 ± 2.7, 3.2 ± 3.5 | |
| On the ranks' cores, 30 queries a second | 40, 41, 19 | 1.0, 1.9, -3.4 | |
| The same, with bulk data's weight at 8, not 2 | 29, 28, 32 | 0.9, 1.5, 1.1 | 3 to 7% of queries stale, so not taken |
