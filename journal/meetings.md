# What ranks lose by meeting

## The problem

Ranks with no reduction get ahead of each other, and that lead covers their slow steps. A command makes them meet, so they lose it. [Four writes a second added 12 to 18%](bugs/bug-940-stock-writes-overrun-uneven-ranks.md), with a status of 7.

Figures are from the simulator (`python -m experiments.meetings`), for four stock writes a second. Steps take 40 ms, and there are three ranks, or eight in the chain. Each is one seeded run.

| Ranks | Added before, % | Status before | Added now | Status now | Median wait for a confirmation, s |
|---|---|---|---|---|---|
| Swaying by 40%, five steps each way | 15.2 | 11.0 | 2.2 | 2.4 | 0.3, now 1.0 |
| Random steps | 4.6 | 1.6 | 2.3 | 1.5 | 0.1, now 0.6 |
| Random spells of 20 steps | 9.7 | 1.0 | 4.2 | 2.9 | 0.2, now 3.1 |
| A chain with halo exchanges, random steps | 0.9 | 1.5 | 0.5 | 1.5 | 0.1, now 0.4 |
| One is always the slowest | 0.4 | 0.4 | 0.4 | 0.3 | 0.03 |
| Swaying, with 400 ms steps | 39.9 | 0.4 | 4.5 | 4.4 | 0.9; now three in four are refused |

With random spells and the solver's own commands, 5.1 and 5.6% were still added, at 4 and 20 a second. Those ranks exchange nothing, so their leads have no bound.

## What to charge

Ranks that exchange nothing lose what the least-held rank has waited, over the whole run. Anything that the solver does itself changes that, and the library sees none of it.

| Option | Result |
|---|---|
| The least wait in each period | The old rule. It reads nearly nothing |
| The greatest wait | Not built. If one rank is always the slowest, it refuses commands that are free |
| The least total, with each rank's excess carried on | Exact for swaying and random ranks. But a chain read 3.6 for 0.9, since its ranks would have waited for halos anyway |
| Carry only half of a rank's longest wait | A chain with spells came within a point. Free ranks with spells read 4.2 for 8.4 |
| **The same, but carry all once a rank has been three steps ahead** | Chosen. The half and the three are fitted to these cases |

A stopped rank looks like a slow one. At first a stall of 0.9 s made all commands dear for 15 s. A period now loses at most 0.2 s or two steps by commands' meetings.

## How to hold it

| Option | Result |
|---|---|
| Bill users, and let gateways pace them | The old way. Commands then come singly, each with its own meeting: 13.8% added, with 36% of 20 a second served. A cost that proved dear afterwards also held back no cheap command |
| Space batches by the loss that is seen, up to 3 s | 4.5% in the simulator, with all served. **On real ranks it added 7.7 ± 1.6 and 8.4 ± 2.8%,** with a status of 4.4 |
| **Space them by the greatest wait, up to 5 s, if any loss is seen at all** | Chosen. Refusals still go by the loss that is seen |

The real solver had a barrier at every fortieth step. A rank that has waited at a meeting comes late to that barrier, where the others' wait is unseen. With such a barrier the simulator showed the same: a quarter to a tenth of the loss is seen.
Allowing for 3 times the seen loss gave 5.8%, 6 times 5.5, and 12 times 4.4. The price is that solvers with no barrier wait longer than they need.

## Ballots

The honest charge showed that ballots' own waits were over the budget. Four ranks with steps of 40 to 400 ms lost 5.8% with hardly a request, since each quiet period shortened the ballots again.
They now keep their length while the mean loss of 20 s is over 1.5%, and grow while it is over 3. That gives 4.1%, or 3.4 where ballots block. A lone command's longest wait went from 2.1 to 3.8 s, or from 14 to 21.
