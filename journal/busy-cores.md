# What steering costs on busy cores, and what refusals save there

## The problem

On [Noisy](far-and-noisy.md), f1502234 added 17 to 20% while its status said 8. Reading the sensor gave two causes.

1. It charged CPU time, and divided that by the time on the wall. Where a neighbour takes half of a core, a second of steering's CPU time costs the step two seconds.
2. It charged a collective by the rank that had waited least. That is the rank whose core had stalled, and its wait for the core counted as nobody's. So the stall that all the others had waited for was free.

## The rules

**CPU time is scaled by the core's slowness.** That is the time for which a rank wanted its core, over the CPU time that the whole job got there, in the last 8 s. A stall then costs steering its share, wherever it falls.
The figure is a lower bound, since a rank that sleeps in a halo exchange doesn't want its core meanwhile. On Noisy, rank 0 read 1.5 to 1.9 where the neighbours should give 2.2. On quiet cores it read 1.00.

**A meeting that follows the solver's reduction is charged by the rank that waited longest,** less the solver's own work before it.

| Noisy, one run each | Step, ms | Added, % | Status, % |
|---|---|---|---|
| Commands alone, with three calls, at f1502234 (three runs) | 360 to 435 | 10.2 to 12.9, each ± 4 | 6.3 to 7.5 |
| The same with these rules and [shared meetings](shared-meetings.md) | 399 | 4.1 ± 2.9 | 6.0 |
| The standard load with `end_step` | 488 | 4.3 ± 3.4 | 4.2 |

The two rules were not measured apart. These intervals can't show a status that is true within 2 points. They only fail to contradict it.

**The standard load does not fit Noisy.** That last run served 47.5% of the queries. Before the refusals began, the whole load was charged about 7.3%: answers 2.6, agents 3.3, commands 0.9 and upkeep 0.5.
So the true charge makes the gateways refuse more than the low one did, and only cheaper answers and agents can cure that. The gateways and clients had two halved cores between them, and the clients sent up to 0.4 s late.

## A slow spell refused a load that fitted

Two simulator tests make answers seven or nine times slower for about a second, every 7 s, under a load that fits on average. They passed only on their own seed: 7 of 10 trials with five seeds failed before this change.
Queries could save up only 40 ms, and one spell took 130 to 170. The rate was then cut by a mean cost that the spell had raised, to less than the steady load, after the spell was over.

| Tried | Trials of 8 that fail | Also |
|---|---|---|
| Cut by the last period's cost, if that is lower, and repay sooner | 6 | Stalls that keep coming added 5.05% |
| **A steady load may save five times as much** | 0 | |

The reserve is lost as soon as the load grows by half, a gateway is flooded, or the recent total passes the budget. Without the last, a cost that had risen for good stood at 6% for 5 s.

## Settling less often

Settling the accounts takes a rank about 400 µs, which is about 0.16 points at four ranks a core and a period of 1 s.

| While spending is well under the budget | Result in the simulator |
|---|---|
| Periods grow to 4 s, and end early if the budget of one is spent | A flood's first 20 s added 5.01 to 5.04%, and slow spells cost refusals |
| Periods are twice as long | At 100 ms steps, boundaries were shared too late, and 1.3 to 1.7% of a load that fits was refused |
| A period may have seven ballots, up to 3 s | It changes nothing at steps under 140 ms, but a slow node was named late |

The first two would have saved about 0.1 points at 100 ms. The gain of the third was not measured.

**None was kept.** A rank tells of its work once a period, and a slow node must be named within 5 s. In the simulator, with 300 ms steps, a node was slowed at six different moments.
It was named after 4.25 to 6.5 s with the third rule, and after 3.5 to 4.5 s with none. Lengthening only the periods that follow steady steps still gave up to 6 s.
By the figure above, this gives up about 0.1 points at long steps. To have both, a rank would have to tell of its work at ballots, [as it now does](short-way.md).

## Two tests that failed by chance

- **A runaway client starved patient ones.** A connection was spared from refusals if it had had far less than its user's middle one. With 39 newcomers beside one runaway, the middle one is a newcomer, so on a slow machine they were refused as a crowd. Up to 64 newcomers are now spared if one connection has most of the work. Sparing any number kept a real crowd waiting for 1.5 s.
- **Expensive views through three gateways** failed on 5 of 15 seeds. In four, a view had waited for the agent's thread until its frame was gone, and the model of cores charged its whole 0.3 s before it read anything. A real view stops at that first read, and so does the model's now. Those four seeds pass. The fifth serves too little, because only three such views fit its 25 s. That is left.

## A light load that got fewer replies

Six clients that each wait for their last reply got 40% fewer at f1502234 than at cdf9a99a. We traced one run of f1502234 and one of today's code, and none of cdf9a99a.
Such clients get one reply for each boundary that answers. At f1502234 every boundary answered, for 95 replies a second, and only the writes were held, at the commands' share.
In the other run, the first burst of writes left queries their smallest share. Four steps then shared a boundary for over 10 s, which gave 51 replies. So the number depends on how long boundaries stay shared after a burst.
That is probably the cause of the older difference too. It was not changed.

## Work while `looking` is true

A solver that described its mesh for 50 ms whenever `looking` was true doubled its step, while the status said 1%. The time from that answer to `apply` is now charged, beyond its mean at steps where the answer was no.
That solver's steps were then 3% longer, and the status said 2.4. A solver that usually spends over a quarter of its step there is not charged, since its own variation could stop an alarm.
