# Refusing early, by measured capacity

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem

At ten times capacity, served queries waited for seconds and fewer were served. Three causes showed in
`experiments/admission.py`, whose generator is cheap enough to offer 60,000 queries a second:

- Each of 400 clients could always queue, and refusal waited for a query to have aged.
- Refusing took the gateway's whole core. It was at 99% with its agents under 10%.
- Costs were wrong. A whole-domain minimum was taken for 0.3 ms and cost 15 to 20, and a reply's bytes cost nothing.

## The design

The gateway measures the cost that lands in a second while its window is full or the budget has paused it. That is the
capacity, whichever stage sets it, and turns the queue into a time. A backlog of up to a second, or two on shared cores,
is only a delay. Beyond that, or if it stands for 2 s, the gateway sheds: a query is refused on arrival if the wait,
times its caller's recent use, is over a level. Everybody meets the same level, so shares are max-min fair with no
table of rates. A client that asks again before its time to retry is refused in its own process.

## Before and after

One run each, old (c74159b) and new in turn, on 8 cores of a shared 32-core EPYC. The budget was lifted in the first
three rows. In the last two the budget itself had changed as well, so their throughput is not admission's doing alone.

| Limit; load | Served a second, whole and fresh | p99 of served, ms | p99 of refusals, ms | Longest ack; confirmation, ms |
|---|---|---|---|---|
| Gateway; 60,000/s from 400 | 1,774 → 8,043 | 3,298 → 51 | 124 → 3 | 471; 1,232 → 23; 186 |
| Agents; 4,000 costly/s from 40 | 496 → 492 | 2,204 → 70 | 5 → 0.3 | 5; 99 → 9; 86 |
| Agents; 100/s from 39 beside a runaway | all → all | 78 → 39 | none | 16; 170 → 6; 118 |
| Shared cores; the same | 11, 11 → 99, 99 | 1,888, 1,629 → 701, 85 | 0.3 → none | 8; 86 → 3; 72 |
| Shared cores; 2,000/s from 400 | 111 → 763 | 4,646 → 552 | 4,654 → 0.3 | 9; 59 → 5; 66 |

```
BUDGET=1 NODES=4 PATCHES=7800 python -m experiments.admission spare standard:4000:400 standard:60000:400 runaway:100:39:20000
BUDGET=1 PATCHES=2000 python -m experiments.admission agent costly:4000:40
SPAN_S=8 PATCHES=5000 python -m experiments.admission shared standard:100:40 runaway:100:39:2000 runaway:100:39:2000 standard:2000:400
```

The runaway itself is served a fifth less on spare cores, 1,381 a second against 1,717. In earlier runs on shared cores,
when the budget left room for only 50 to 110 queries a second, the 39 got 49 to 96 while the runaway got under 3. Waits
there are uneven: 100 a second alone had a p99 of 155 to 2,438 ms in different runs. The first second or two of an
overload, before shedding starts, is left out of the table: queries then wait up to the backlog's limit, and those cut
from the queue are refused late.

**That start is still poor on shared cores.** `python -m bench turns --placement shared --load tenfold`, with 2 ranks and
3,000 a second, starts the overload afresh in each turn. Agents ran unpaused for up to 0.8 s and then called pauses of
1.5 to 3 s. With 6 s turns 159 a second were served, at a p99 of 2.7 s, and refusals took 3 ms. With 3 s turns it was 33,
and refusals took up to 1.7 s. It was none, and 3 s, until a deep debt made the gateway forget the rates before it.

## What failed

| Tried | Result |
|---|---|
| Start-time fair queueing for the order | Newcomers kept passing a client's burst: a p99 of 0.9 to 1.0 s on shared cores, and 0.4 once passing was bounded |
| Clipping outliers in a view's timings, or taking the least | A minimum costs 15 ms once a frame and 0.1 ms after. Only the mean is right. The first, cold timing is dropped instead |
| One level for all on shared cores | The runaway came in whenever the wait was short, and its debt stopped everybody. It now gets only slack |
| Costly queries given a fixed fifth of the time | They took about half, since their cost is underestimated. While shedding they get one caller's share |
| A window of 3, 10 or 20 ms beyond two round trips | 5,170, 7,065 and 6,493 a second. We kept 10, and [later a fixed window](clients-spread.md) |
| Rounds 2 or 4 ms apart at 4,000 a second | The station fell from 33% to 24%, the gateway hardly, and the p99 doubled |
| Sending asks in dozens, within a turn of the loop | 6,700 to 7,200 a second against 8,100 to 8,300 |

The gateway's CPU for a query did not change: 57% of a core at 4,000 a second, before and after, with a p99 of 4 ms. A
third of it is in the kernel, and no Python function has over 3% of its own. One gateway stops at 7,000 to 8,000 a
second. Three served 10,000 with a p99 of 8 ms, and their station was at 71%. This generator doesn't unpack replies.

## Faults

- **Refusals behind a frozen station.** Each query kept its place for 0.1 s, so the window passed about 1,000 a second.
  A child that leaves a question unanswered is now marked quiet, and later queries that wait only for it take no place.
  With the budget lifted, six station faults and six agent faults at 4,000 a second refused nothing, and the longest wait
  was 843 ms. Before, each freeze or lost agent refused 120 to 800. A run on the same cores beside two soaks, before
  draining backlogs were exempt, was past capacity and did refuse.
- **Stale replies when a gateway is cut off or killed** were all whole-domain layouts and maxima, and came at once. We
  first blamed regions that need no node. They were equal queries, answered from memory at the last step heard of.
- **Partial replies after a lone gateway's cut had healed:** 8 in one trial, each naming a healthy node. They seem to have
  used up their six tries as links came back and old reports arrived, and then waited out the grace. Tries now go on
  during the grace. The case was not reproduced, so this cause is inferred.
- **A station that can't receive** told its agents so only after silence had run out, and they wait to hear it twice. It
  now starts earlier: 1,017 ms before and 731 after, in one trial each.

## Memory

A closed connection was a reference cycle of 20 kB, and the collector ran once in 80 s of a soak with short spells. So
a gateway held up to 500 dead links, and its heap spread around them. They are now freed at once. What still grows is
the log's cache, up to its bound of 16,384 commands. In `python -m bench soak --minutes 16 --spell 3` the gateway grew by
0.8 MB a minute until that was full, at 14 minutes, and then stayed at 85 MB. Two minutes is short evidence of a level.
