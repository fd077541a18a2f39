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
