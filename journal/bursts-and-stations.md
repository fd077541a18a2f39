# A step's bytes, and the stations that they pass

## The problem

The ranks' answers come [all at once](boundary-burst.md). On 128 nodes one station of four would carry 54% of them, since neighbouring nodes hold the same busy place.
And only the frame lane limited the bytes in flight.

## Nodes are dealt to stations in turn

By a count of the standard load, the busiest station then carries 34% on 128 nodes, and 7% in place of 14 on 1,000. That was not timed. The cost is that a station's region is no longer
small. So the frame lane skips fewer stations, and a gap that is known only by its station is wider.

## Large answers straight to the gateway: not kept

`experiments/links/shortcuts.patch` sends answers of 96 kB or more on a connection from the agent to their gateway. Four machines of 8 cores with 128 ranks, three gateways and one station
ran the ordinary standard load for 18 s each, in this order:

| Way | Step, ms | Served, % | Median; p99, ms | Agents, % of the step | The station's machine, % of a core |
|---|---|---|---|---|---|
| Straight | 94 | 99.92 | 129; 483 | 1.3 | 12 |
| By the station | 81 | 99.62 | 111; 229 | 1.3 | 46 |
| Straight | 86 | 100 | 105; 242 | 1.3 | 11 |
| By the station | 84 | 100 | 118; 230 | 1.4 | 44 |

We had guessed that the second hop cost about 60 ms. No gain in waits showed, and agents took 410 µs a query in place of 390. The station's load fell by three quarters, but the load's bytes don't grow with the
nodes, so larger runs already spread them over more stations. Shortcuts also add a connection for each node and gateway, which has no beats and was not tried under faults.
They would pay where a station shares its ranks' cores.

## A window of bytes for the boundary lane

One user may await what the links have lately carried in a step. That is measured from the news of a boundary to its last answer, for bursts of 2 MB or more.
A step's queries are also cut into batches by how much their user has asked for, so the modest go first.

`tests/overload/test_bursts.py` has 200 ms steps and a link of 100 MB/s. The two changes were timed together.

| One user asks for | | Its replies that are stale | The link's use | Another's median; p99, ms |
|---|---|---|---|---|
| 0.4 of the link | Before | 0 | 41% | 177; 289 |
| | After | 0 | 41% | 150; 257 |
| Three times the link | Before | All 1,022 | 100% | 602; 700 |
| | After | 0 of 782 | 78% | 160; 323 |

In the same simulator, at 1,000 queries a second and 100 ms steps, the longest wait is 0.13 s after a station is killed and 0.90 after it freezes. For a gateway it is 0.22 and 0.54.
A frozen station costs 0.7 s and up to two steps, so longer steps can miss the target of 1 s.

## The frame lane's window

While others ask, a busy user's window shrank with the square of its work, to a sixteenth. `python -m bench.fairness --tuned --ranks-per-node 1 --patches 976 --seconds 6` ran on five busy cores.
Each figure is one run: modest users' p99, as a multiple of their calm one.

| Rule | Beside 200 connections | Beside 64 windows in flight |
|---|---|---|
| As it was | 6.5, 4.7 | 4.2, 2.4 |
| From 0.1 s of work a second, not 0.25, and to a 64th | 2.1 | 1.6 |
| **With the cube, to a 64th** | 2.5 | 3.4 |

The second would probably throttle the standard load itself on long links. So the aim of 2 is still missed in a tuned run, where we take the gateway's one core to be the queue.
In an ordinary run the multiples were 0.9 to 1.5. But in two of four runs of 1,000 schedules, each soon after another overload, modest users lost 13 to 14% of their queries. The cause was not recorded.
