# Bursts after long steps

At e8dec7f3 the standard load ran on four nodes, one station and three gateways. It makes about 50 MB/s of answers, 27 of them from one agent, and a connection carried 45-60 MB/s. Steps took 82 ms, and every fourth 140-300. There were three faults. The cures were measured only in the simulator.

## A load that fits was refused

98.1% was served in upheavals and 98.6% beside a gather, and 1,882 queries were refused among faults.

`Lines` calls a backlog an overload if it has grown over about 0.2 s. In the boundary lane any backlog grows during a long step, even while it drains on average. And a query holds its share of `BoundaryWindow` while it waits for a boundary, so the window is nearly full at half of what the links carry.

`tests/overload/test_long_steps.py` models this. With only the nodes' links limited, to 55 MB/s, nothing short of a 3 s pause was refused. The fault showed with 45 MB/s on both hops.

Now a backlog behind this window is an overload only if it grows in both halves of a trial of 12 steps, or by four windows at once. Each row is one seeded run, of 10 s (3 s for overloads).

| Long step, queries a second, pause | Served before | Served after | Longest wait for a refusal in the first 2 s |
|---|---|---|---|
| 240 ms, 400 | 99.6% | 100% | |
| 300 ms, 400 | 99.1% | 100% | |
| 140 ms, 400, 1 s | 98.3% | 100% | |
| 140 ms, 400, 3 s | 88.3% | 100% | |
| 140 ms, 900 | 645 a second | 624 | 0.39 s before, 1.01 after |
| 300 ms, 2,000 | 496 a second | 490 | 0.37 s before, 0.58 after |

The first version began a new trial whenever shedding had emptied the lines, so waits in a lasting overload kept returning to 1.2 s. An overload now gets no new trial while it is costing requests. The mild overload's p99 still rose, from 0.44 to 0.64 s.

## A frozen station stopped service

The run had no standby. `init` planned none when `--station-hosts` was given, and `bench stage` would not have started one. A named lone station now gets a standby on the last of several gateway hosts, which keeps stations off the nodes.

## Stale replies

They came in clumps of 15-50. The step log points to a long step followed by short ones: one clump followed steps of 311, 138, 79 and 71 ms, and the phase with 25 stale replies had a single step of 363 ms. Smaller clumps, of 4 and 14, had no long step before them.

In the model a long step alone makes nothing stale. It takes a link that is slower than the window has measured. So every 2 s the model pauses for 250 ms, and slows the busiest link for 0.6 s.

A gateway now asks again, once, if an answer lands when the next boundary has been known for a median step (at least 100 ms), less 20 ms for the way to the client. It doesn't in an overload, where doing so raised p99 from 0.6 to 2.8 s. Of about 4,600 queries:

| Case | Stale, refused and p99 before | After |
|---|---|---|
| No slowing | 0, 0%, 0.45 s | the same |
| Link at 60% | 232, 0%, 0.62 s | 35, 0%, 0.85 s |
| Link at 60%, 300 ms long steps, no pause | 209, 0%, 0.88 s | 93, 1.1%, 1.17 s |
| Link at 35% | 999, 0%, 1.01 s | 777, 6.4%, 2.47 s |

So it helps where there is room for a second trip, and does some harm where there is none. The 20 ms is a guess: 0 and 30 ms gave 39 and 58 in the second row.

## What is left

- A 3 s pause gives about 300 stale replies. About 245 come from the last kept frame while the run counts as stuck, and about 60 from the first steps afterwards. The guess that a raised mean step had widened the window was wrong: bounding it by 1.5 median steps, as it now is, changed neither count.
- The window never falls below 4 MB for each gateway, however slow the links are.
- If every node's link is behind, so is the news of later boundaries, and a gateway can't tell that an answer is stale.
- An agent could drop stale portions unsent, and a second trip would then cost no more bytes. That is untried.
