# Bug 911: agents and clients moved though all ways were equally slow

State: partly fixed

CI found it. A change to scatters made some messages a few bytes longer, which shifted the simulator's draws, and `test_nobody_moves_when_all_ways_are_equally_slow` failed in two cases.
Its seed had been a lucky one: release cdf9a99a fails 3 of 12 runs with other seeds. No answer is wrong, but each move repeats requests.

| Cause | Fix |
|---|---|
| Links that slow down together show it up to a span apart. An agent compared its own station's settled 100 ms with another's 21, which was still rising | Its first comparison waits 0.85 s longer |
| A solver's own view lost three frames before the gateway had the ranks keep theirs longer, and two more before they did. That took 2.4 s | It asks at the first loss, if even quick queries' trips outlast a frame |
| A client left its gateway for any query that took a third of its timeout, though that gateway was answering its others | If a later query has been answered whole, the gateway gets a second third |

| Tried, with all stations slow | Seeds that pass |
|---|---|
| Asking at the first loss only if trips take three frames. They took two, so this did nothing | 7 of 10 |
| That, without the factor | 9 of 14 |
| The client's rule alone. An idle client has no later query | 9 of 10 |
| Both | 14 of 14 |

With all gateways slow, the agent's wait passes 10 of 10.

**What is left.** In 2 of those 14, a client still leaves at the onset and comes back.

**A later attempt was undone.** Counting a frame that is lost on a slow trip as two cut the seeds in which a client leaves from 4 of 60 to 1. But a flood of dear views then added 6.1% in `tests/simulator/test_budget.py`. Other changes of timing have made seeds 7 and 13 pass, but a client still leaves in 5 of 40 seeds. [Three more rules did not end that](../lucky-seeds.md).

**Frames are now kept ahead.** A view's lease began only when it reached an agent, so on a slow way each try found its frame gone. An agent that has refused a solver's own view, or has had its third try, now pins the newest frames for a second.
A client then leaves in 1 of 40 seeds. Pinning only at the agents that had refused left 1 of 40 too, since another node lost the next try. With stations that are 130 ms away, every seed still failed with that first rule, and the test's seed still does.

**The very slow case, traced.** With stations 130 ms away, probes and views wait 1.7 to 4.5 s in the first seconds, at every gateway alike. The lag that a gateway admits is still 0 when the first is overdue, so a client can't go by that.
A cure needs a probe that says how long another gateway's queries are waiting. That was not built. The extra move at one distant gateway showed in none of eight seeds, so its expected failure is gone, though no change was aimed at it.

**Test.** That test, in `tests/simulator/test_slow_parts.py`. Its first seed now allows no move at all, which had been an expected failure. Seeds that have failed before are added. With stations that are 130 ms away every seed tried fails, so that case is the expected failure.

**Cost.** An agent leaves a slow station 0.85 s later. A query that one working gateway has lost is repeated after two thirds of its timeout, not one.
