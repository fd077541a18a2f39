# Overload lowered what a gateway served

**Problem.** On tuned Desk, 8,000 queries a second were served at 2,000, with a p99 of 4.7 s and acks of 0.5 s. At 4,000, 89% were served
([the rows](desk-results.md)). In both the gateway's core was full, and in the first the agents were nearly idle.

`python experiments/query/capacity.py` has Desk's mesh, nodes and replies on six cores, since its water stands still. With `LEAN=1` its two
load processes can outrun the gateway. All figures are single runs of 4 or 5 s, on a 32-core machine at a load of 12 to 30.

## Refusing cost as much as answering

| Offered a second, by 400 clients | Before: served a second; their p99, ms; acks' p99 | After |
|---|---|---|
| 8,000 | 3,438; 362; 121 | 4,267; 209; 45 |
| 12,000 | 2,757; 454; 249 | 4,427; 226; 55 |
| 16,000 | 333; 4,909; 4,089 | 3,427; 266; 68 |

The first column had a profiler attached, and a regrid every 16 steps. The profiles showed three causes, which were mended together.

- A query that was refused had first been checked, planned, priced and queued, and had waited 0.15 s. Now, once many are being shed, a caller
  that has lost some may for a second queue only what it has lately been served in 0.15 s. The rest are refused on arrival, with a text that is made once in 20 ms.
- Each answer put all waiting callers in order again: 12% of the gateway. With more than 16 it now does so once in a pass of its loop.
- Once the queue was full, each arrival searched for the longest backlog: 46% of the gateway at 16,000. It is now compared with the mean.

The limit is each caller's own, so a modest client's burst passes beside any crowd. Two first versions failed the tests of admission. A limited caller's backlog
can't grow, so it was never cut, and waited 1.1 s; it is now cut by its age. And limiting after any one loss lengthened the waits of a load that is only 5% too high.
