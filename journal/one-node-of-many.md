# What one node of hundreds pays, and what it costs the others

**Problem.** On 479 nodes of two cores, with five gateways and 570 ms steps, answers took 1.2 to 1.8% and agents 0.8 to 1.3%. Refusing 57% of the queries lowered neither.
Half of all queries missed a boundary that was 200 to 300 ms away.

Figures are from single runs on three cores of a machine with a load of 35 or more. Unchanged code varied by a quarter between runs, and more on the hot node. Counts of wakes and the simulator's figures don't depend on that load.

## One wary node closed every boundary

We first blamed the reduction. But in nine steps in a row, queries sent 50 to 70 ms before the boundary were nearly all answered at it. In most others the cut came 450 to 650 ms before,
for all gateways and kinds of query at once. That is when a lightly loaded node votes, so some node must have been [wary](one-message-a-step.md). The run didn't record which.

A batch that reaches the slowest node just before it votes can reach another just after it answers. Two such misses in three steps made a node wary for 32, and among hundreds one nearly always was.
Yet that miss delays nobody: the batch is asked again for the boundary that a wary ballot would have given it.

`python -m experiments.query.ragged calm:0:long calm:1:long calm:2:long` has 520 ms steps and uneven links:

| Added in turn | Median, ms | p99, ms |
|---|---|---|
| Departures about 130 ms apart | 783; 728; 949 | 1,315; 1,267; 1,377 |
| Lacking only a step's last batches counts from the third time in a row | 614; 641; 619 | 1,074; 1,045; 983 |
| Departures 100 ms apart | 607; 604; 605 | 1,007; 1,007; 977 |

On 128 machines, with all of these changes and a 9% budget, 23% of queries missed the next boundary, against half [before](wide-and-full.md). Of those sent 150 to 200 ms ahead it was 8%, against 29%.
The p99 was still 798 ms at 292 ms steps, since the longest steps took 630.

A fault also left nodes wary for 32 steps. A first spell now lasts 2 s at most, and still grows fourfold whenever it proves too short.
After a frozen station, slow queries fell from 914 to 378 with one seed. A second seed and a frozen agent showed no change.

## The node's own time

`python -m experiments.speed.one_of_many` runs eight ranks that hold 1/484 of the mesh, under the whole standard load. A *cold* node is in a corner, and a *hot* one where most queries fall.
It reproduced the large run: of a 630 ms step, the cold agent took 7.2 ms. Its 13 wakes took 4.4 of those before any message was handled, and the boundary itself only 1.6.

| Added in turn, on the cold node | Wakes a step | The agent, ms | A rank's answers, ms |
|---|---|---|---|
| Nothing; two runs | 13.4; 11.4 | 7.2; 7.5 | 0.62; 0.73 |
| Departures 100 ms apart in place of 60, and the two changes below | 8.2 | 6.0 | 0.65 |
| Entries wait for the next departure; two runs | 7.6; 7.4 | 5.8; 5.2 | 0.71; 0.65 |

In a large cell one agent in turn still gets each entry at once, since the ballot carries it to the rest. What that saves in confirmations was not measured.

- **Most regions that touch a rank hold all of it.** Such maxima, sums and layouts now share one answer. Their scans fell from 0.77 to 0.29 ms on a hot rank, of about 2.9 for all answers.
  On a cold rank they fell by about 0.1 ms, which is lost in the noise above.
- **Agents merged lists of rows that were within their limit.** Leaving those apart saves the hot agent 0.6 ms, and the cold one 0.1.
- In all, the hot agent took 11.2 and 12.0 ms before, and 9.3 and 6.4 after. Its ranks' answers took 2.9 and 3.6 ms, and then 2.6 and 1.8.

**Rare chores aren't rare among hundreds.** An audit of bounds takes a rank 0.5 ms every 8 s, and a survey of eight ranks' cores takes an agent 2.2 ms every 16 s.
Both went by the machine's uptime, so in every step some core lost 2 ms to one. They now go by the time of day. One machine can't show the gain, which should be about 0.35 points.

**Wrong guesses.** Questions that miss, work for each gateway, and rebuilding tables each took under 30 µs of a rank's step. A step waits for the hot node, whose time goes on the windows that it really holds.
A cold rank spends more on ballots with commands (0.6 ms) and on the commands themselves than on all its answers.

## The ballot's bytes

With five gateways and long steps a ballot has 3,008 bytes, of which 2,048 are room for entries and 80 are the gateways'. By `experiments/speed/ballot_bytes.py`, a reduction's median µs are:

| Bytes | 8 | 256 | 1,024 | 3,072 |
|---|---|---|---|---|
| Saltmarsh's sockets: 16 messages over loopback, on one core | 415 | 393 | 401 | 422 |
| MPI: two ranks in shared memory | 3.6 | 6.2 | 6.3 | 7.2 |

So it was left alone. A ballot that grew only for news would be long at nearly every step of the standard load, and would otherwise cost a lone command a step.
Real links were not measured. At 60 MB/s, the 42 messages in a row between machines would take 2 ms.

## Acks

Each gateway dialled every other once a second to ask for revocations, which was a fifth of its profile's samples. It now keeps one link, as presence and the past did. No profile has been taken since.

That is unlikely to mend the acks' p99. On the large run their p90 was 37 to 55 ms, but 94 to 172 ms for commands sent within 150 ms after a boundary.
A local gateway with the same 80 queries a second and 565 ms steps, and SQLite, has a p99 of 16 ms. So the wait is probably on its machine's link,
which then carries about 9 MB each way, and which etcd shares.

## Watchers and tracks at four ranks a core

`python -m bench.watchers --nodes 1 --ranks-per-node 4 --cores-per-node 1 --patches 1952`, at steps of 72 to 103 ms:

| Case | Updates | Researchers' p99, ms | The gateway's core |
|---|---|---|---|
| 2,000 watchers of 200 views | 100% | 116 to 132 | 17% |
| 2,000 of one view at every step | 77%; 84% | No change | 37%; 47% |
| 1,000 of those | 100% | No change | 22% |
| One behind a slow link that its view fills to 90% | 100% | 119 to 126 | 9% |

In the second row the one core that ran all the clients was full.

Five tracks and 1,000 gauges, as dense on each core as 500x500 on six, took 2.7% of a 132 ms step. They missed nothing, but half of the queries were refused, since those need 2.9 by themselves.
Of a rank's 1.0 ms, reading four fields takes 0.35, folding 0.29 and expressions 0.09. Not reading the static field again would save about a tenth, where four tenths are needed, so it wasn't built.
