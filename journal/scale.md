# From two machines to 128

## The problem

At 61162b4, 128 machines with 32 ranks each served 5 to 16% of the standard load to a tuned code, and none to an ordinary
one. The new lanes and grant were built and tuned with 4 to 16 ranks. We expected them to carry over, since nothing in
them grows with the number of ranks. That was wrong: the first run on two machines served 30%.

All runs are `python -m bench stage`, with three gateways, four ranks to a core and the default budget. Witness fields
and the command record were checked in each, and no answer was wrong.

## The bottlenecks, in the order we met them

| Size | What we saw | Cause | Change |
|---|---|---|---|
| 2 × 8 cores | Tuned served 30% | Upkeep was charged as the greatest reading of any rank in each period. Among 64 ranks that is always some hiccup, and four ranks to a core multiplied it | Each rank pays its own upkeep off over 2 s before the greatest is taken |
| 2 × 8 | Refusals beside an idle spare core | The spare core's price of 0.1, with sending at 3 s/GB | 0.05 |
| 2 × 8 | An agent's send buffer reached 100 MB | Queries that waited on a slow link were taken for stranded ones, and freed their share of the window, so more were sent | Nothing counts as stranded for 0.6 s after one has proved merely slow |
| 16 × 8 | Refusals with full savings | The gateway added up its queries' estimates, but they load different nodes, and only the busiest is charged | It learns the ratio of charge to estimate |
| 128 × 8 | Ordinary served 59%. With the income lifted it served 96%, and the step grew by 8 ± 7% | The busiest core was charged in full, though among 1,024 cores it is seldom the slowest | Only work beyond a rank's slack is charged, with a floor of 30% |
| 128 × 8 | Acks took 8 to 28 s | Commands had too small a share of the income, and the solver's new dt after each took 0.9% | Half of the income, and the same rule of slack |
| 128 × 8 | Refusals for memory | Replies in flight for a whole step outgrew the bound of 48 MiB | 64 MiB |
| 32 × 1 | The step grew by more than the charge | On one core an agent's second costs the whole second, and the kernel's work on its traffic as much again | A price of 2 |
| 32 × 1 | An idle run had nothing left for queries | The agent's reports and beats were charged to queries | They are upkeep |

## Where that left us

| Size, commit | Case | Step, ms | Served, % | Median and p99, ms | Added, % |
|---|---|---|---|---|---|
| 2 × 8, bf57d94 | Tuned | | 95 | p99 of those served 438 | 2.8 ± 8.3 |
| | Ordinary | | 63 | | 8.9 ± 6.1 |
| 16 × 8, bf57d94 | Tuned | | 100 | 18, 51 | |
| | Ordinary | 267 | 99.73 | 418, 1,622 | |
| | Ordinary, scattered | 2,200 | 69 | | |
| 32 × 1, bf57d94 | Lent | | 17 | | 11.5 ± 6.4 |
| | Ordinary | | 59 | | 6.6 ± 4.4 |
| 128 × 8, a28fd08 | Tuned | 433 | 100 | 17, 66 | 0.9 ± 9.0 |
| | Ordinary | 341 | 96.6 | 614; those served 1,640 | 2.0 ± 5.7 |
| 128 × 8, a3772dc | Tuned | 360 | 100 | 23, 128 | |
| | Ordinary | 249 | 84 | those served 1,768 | 4.7 ± 3.1 |

Two machines are harder than 128, since the same 400 queries a second land on two nodes. Turns refill the savings, so a
case that refuses work in a steady run serves nearly all in turns, and its added time there is more than it would sustain.

We went up to 128 machines before two had met their targets, to find what grows with size. That spent most of the
machine time that we had, and none was left for 1,000 machines.

## The second climb

After the work on [the agent's placement](agent-placement.md), we went up again: 2, 4, 16 and 32 machines, and 128 once.

| Size | What we saw | Cause | Change |
|---|---|---|---|
| 2 × 8 | Refusals for seconds after the start | The second kept copy got its pages under load, at ten times the cost of filling them | Both are made at the start |
| 16 × 8 | Refusals with the savings nine tenths full | One rank's lost time slice raised a query's estimate 25 times | [A leap must be repeated](grant.md) |
| 16 × 8 | A tenth of the replies were stale | A step's 20 MB left in one burst | [Portions](boundary-burst.md), which helped only the tail |
| 32 × 1 | Lent memory served 18% | Frames took 1.7% and commands 1.1% of an income of 4.25 | The ranks take the queries over: 30%. Ordinary serves 69% |
| 128 × 8 | Ordinary served 57%, with upkeep charged 2.0% | Spreading each rank's upkeep over 2 s is enough among 64 ranks. Among 4,096, one always has a recent hiccup, times four for its core | Sixteen ranks vote. On the same machines: 0.5%, and 95% served |

| Size, commit | Case, load | Step, ms | Served, % | Median and p99, ms | Added, % |
|---|---|---|---|---|---|
| 2 × 8, d5ca626 | Tuned | 346 | 100 | 26, 90 | 3.5 ± 3.0 |
| | Ordinary; two clusters | 287; 271 | 99.98; 100 | 386, 827; 302, 585 | 5.9 ± 6.2 |
| 2 × 8, f68f590 | Tuned | 389 | 99.92 | 34, 164 | 1.7 ± 5.3 |
| | Ordinary | 281 | 99.99 | 342, 614 | 10.9 ± 3.8 |
| 16 × 8, 7486d17 | Tuned | 344 | 100 | 28, 156 | |
| | Ordinary | 348 | 99.93 | 589, 1,043 | |
| 128 × 8, e9303fa | Tuned | 331 | 99.52 | 44, 271 | -5.5 ± 20.4 |
| | Tuned, three upheavals | 397 | 99.73 | 38, 184 | |
| | Ordinary | 299 | 94.56 | 581; those served 1,547 | 8.6 ± 5.8 |
| | Ordinary, three upheavals | 301 | 95.67 | 569; those served 1,146 | |
| 16 × 8, before the fix to estimates | Ordinary, scattered | 2,168 | 78 | 185; those served 4,026 | |

The tuned figures on 128 machines are worse than a28fd08's. We think that the machines were worse: steps ranged from 150 to 1,260 ms, and
the bare tree, in turn with the product, had a median of 82 ms and a p99 of 2,934 against our 44 and 469. We had no machine time left to run the two commits in turn, so that is unproved.

The 20 GB gather had not finished after about two minutes, when we gave the machines back, and the faults that were to follow it never ran. At the 0.18 GB/s
that 16 machines gave, it needs two minutes. At a28fd08 it took 60 s. Faults on 128 machines were measured at a3772dc: the slowest query took 183 ms when a gateway was killed,
222 for a station and 215 for an agent; and when they froze, 370, 1,368 and 1,869. On 16 machines, cutting a gateway off gave 368, a station 1,443, and a loss of power 319.

**What holds the ordinary case.** Of 4.25% on 128 machines, commands take 1.7 to 1.8, upkeep 0.5 and queries 1.9, so any copy of the state causes
refusals: about 1% of queries. The other 4% are stale, from the burst. A command costs a reduction over 4,096 ranks on sockets, and the solver's new dt another.

**The ordinary case adds about 8% on these machines, and is charged 4.** We found this last, when longer turns on two machines gave an interval wholly over 5%.

| Two machines, 100 to 200 s of turns each | Added, % |
|---|---|
| The standard load | 5.9 ± 6.2, 10.9 ± 3.8, 9.1 ± 4.9, 8.0 ± 3.8, 6.3 ± 3.7 |
| The same, with the agent waiting 40 or 50 ms after each boundary, on the guess that halos queued behind its answers | 5.8 ± 4.9, 8.4 ± 4.2, 9.9 ± 4.2. Dropped |
| Queries alone | 11.8 ± 5.6 |
| Commands alone | 2.2 ± 4.0 |
| A bare control | -1.4 ± 4.4 |

Each node sends 30 MB/s, and the station's machine shows that a tunnel takes about 3.5 s for each GB. That is 25 ms of one core in each step, in a process that the agent
doesn't time. It fits, but we did not show it. A price on bytes would keep the 5% here, at the cost of about half of the load, and would refuse as much on a
network where sending is nearly free. The price should be measured instead, from the node's CPU time that belongs to neither the ranks nor the agent. That is not built.

**What the benchmark got wrong.** Its "back after" counts any slow query up to the next fault, so on noisy machines it read 3 to 5 s for faults that nobody noticed.
A confirmation of 3.6 s "after a station's kill" was probably a command that ran into the next fault's freeze. Stopping a run midway and starting another at once
left agents behind, which cost a minute of 1,052 cores.
