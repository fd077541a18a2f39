# Losing a station, gateway, agent or cell at peak load

## The problem

On 128 machines a frozen station or gateway cost about 4 s. I expected to shorten the detection, which takes 0.5 s for a station and 0.2 to 0.55 s for a gateway.
The simulator's model of that run (`tests/overload/ragged.py`) showed otherwise. **A station that was killed, and was back in 0.1 s, cost as much as one that froze for 3 s,** and the worst waits came 6 to 9 s later.
Its agents stayed away for 10 s, on stations that a hash had chosen, so one of those was overloaded throughout. No threshold of detection was changed, so a calm node has no more wakes, and no new reason to move.

## What was tried in the model

Each trial freezes a station for 3 s under 400 queries a second, and counts the next 13 s. The links are half full before the fault.

| Added in turn, on one seed for each station | Slowest served query, s | Refused |
|---|---|---|
| Nothing. Three of the four trials were run | 2.8; 2.6; 2.3 | 0; 0; 215 |
| Agents try home after a quarter of their time away, and at least 0.5 s | 1.4; 2.1; 2.1; 3.1 | 0; 44; 80; 131 |
| A cell's nodes are dealt to the other stations in turn | 1.3; 1.9; 3.1; 2.4 | 0; 34; 0; 0 |

After a kill, the first change cut the slowest query from 2.4 to 1.2 s. A station that is lost again within 10 s of their return keeps them away for the old 10 s.
Frequent tries at a frozen home would have kept an agent from leaving a second station, so trouble now calls a try off.
They also exposed an old bug: an agent that measured its slow home dropped the lag that the station admitted to, and went back.

On four fresh seeds, with and without both changes:

| | Refused | Stale | Slowest, s | Half seconds with a wait over 1.2 s |
|---|---|---|---|---|
| Before | 216 | 206 | 4.6 | 61 |
| After | 0 | 199 | 2.2 | 19 |

**Stale replies remain,** at about 1% of those 13 s. The queries that waited go at one boundary, and three stations' links need two steps for their answers.

| Tried against that | Result | Verdict |
|---|---|---|
| Halve the window of bytes at a failover | 63 stale for 59, and 198 refused for 74 | Lost |
| Cap the bytes for one boundary at a step's worth, or at three quarters | 167 or 113 stale for 207, in five trials | Left out. The rate is estimated low, so it might refuse a calm load on real links |
| Ask again if an answer is two steps behind, even after a failover (`experiments/query/ask_again_after_a_failover.patch`) | On fresh seeds, 99 stale and 43 refused for 158 stale | Lost |

A whole cell that is frozen or killed holds up no other query in the model: the slowest took under 1 s. Queries that need its nodes name them after up to 3 s.

## The window measured faults, not links

A trace of each gateway's window in the model showed its limit falling from 17 MB to 8 while an agent was frozen, and rising to 23 MB while a station was. No link had changed.
The rate was taken from the bytes of queries that had *landed*. Those that wait for a frozen node never do, though most of their bytes have come, and they land much later all at once.
**The window now counts answers as they are received.** These are six fresh seeds of each fault, or four for the agent, with about 2,200 queries in each trial. A query is slow from 1.17 s.

| Frozen for 3 s | Counted | Stale | Refused | Slow |
|---|---|---|---|---|
| An agent | As landed | 0 | 0 | 41 |
| | **As received** | 0 | 0 | 0 |
| A station | As landed | 650 | 50 | 397 |
| | **As received** | 69 | 253 | 423 |
| | And second tries share their user's window | 0 | 312 | 551 |
| | As received, with half a window of credit for answers on their way | 200 | 136 | 352 |
| A whole cell | As landed | 52 | 293 | 298 |
| | **As received** | 0 | 204 | 349 |
| | And second tries share their user's window | 0 | 305 | 321 |

A station or a cell that is killed and comes back, and a frozen gateway, cost no request either way. Credit made 3% of an overload's replies stale, [as before](wide-and-full.md), and a whole window of it 14%.
`experiments/query/failover_windows.patch` has the variants.

**A frozen station still misses the target in this model,** where it takes a quarter of each gateway's links with it. The window lets the links carry about 72% of their rate, since it refills only as answers land.
Clients choose gateways at random, so one often has 18 of 39, and needs 68% of what is left. Its backlog then drains for seconds, or is refused. With clients spread evenly, four seeds had 158 slow queries in place of 249.

## Real processes

`python -m bench apart --stations 2 --work 4.5 --collective-ms 20 --run ordinary=faults` killed and froze a gateway, a station, an agent and a cell, in nine faults 6 s apart. The host had a load of 30 to 67 from other tests.
A query is slow from twice the calm p99. Queries that need a lost node are counted apart. No answer was wrong. Each row is one run, and others' changes came between them.

| Nodes and cores | Commit | Mean step, ms | Faults that made another query slow or fail | Slowest ack, ms |
|---|---|---|---|---|
| 4 of one | 30f81223, before | 330 | All. It was over the budget, and commands took 3.5 points | Some never |
| 4 of one | ea17a1ed | 331 | None | 217 |
| The same, Noisy | ea17a1ed | 696 | One, for one query | 582 |
| 4 of one | 394c1dc5 | 349 | **Eight, with a third of the load refused** | 401 |
| 4 of one | 394c1dc5 | 365 | **The last two** | 175 |
| 4 of one, `--work 2` and no slow collectives | 394c1dc5 | 210 | **Eight** | 317 |
| 4 of one, with a budget of 10% | b0e5ad7d | 460 | Three: 242 slow and 1 incomplete. A frozen station's lasted 5.4 s | 294 |
| The same | b0e5ad7d | 392 | One: 56 slow, until 1.3 s | 279 |
| 2 of three | b0e5ad7d | 469 | One: 4 slow, until 1.5 s | 777 |
| 2 of three | b0e5ad7d | 504 | None | 738 |

**The bad runs were refusals for the budget.** With one core a node, the calm load takes 4.1 to 4.4%, and a restarted agent added about a point for 3 s. Once queries are refused, that lasts for tens of seconds.
The host also slowed during those runs, and I could not separate the two causes. The 5.4 s in the run with 10% was not traced; the ranks had changed lane in that run.

On Noisy no agent moved between faults. After a cell had thawed, its agents left their station as slow, and stayed away for 23 s.

With the window that counts received answers, the same faults ran once more on quiet cores, with four nodes, links of 300 MB/s, steps of 238 ms and a budget of 15%, so that it refused nothing.
**None of the eight kills and freezes of a gateway, station, agent or cell made another query slow or stale.** The slowest took 930 ms, the slowest ack 84 and the slowest confirmation 542.
A node that was frozen with its ranks stopped the solver for 3 s, and two replies were stale after it.

## With frames, a lost agent held up everybody

The same faults at steps of 586 ms, where agents answer from frames, showed another fault. From 1.25 s after an agent froze, queries that didn't need it waited up to a step, and some were stale.
A gateway that can't hear every node took a frame only once a ballot had proved it, which is a step later. In the simulator every reply was then one step older than usual.
That this also made the waits is inferred: a client that has seen a later step or command can't be shown that frame.

**The rule.** While frames are fresh, one that all ranks within reach have will do. A reply is still proved whole by its area or its ranks, and a node that comes back without that frame makes the query start again.
The first version made each gap's region the whole domain, since only the proof says that no patch has moved. So a reply that will be partial waits for the proof, for two steps at most.

| Frozen for 3 s, one run of each version | Others' slow or stale queries during the freeze | From its last quarter second on |
|---|---|---|
| An agent, before | 68; 322 | 28; 26 |
| After | 0; 0 | 78; 0 |
| A cell, before | 87 | 1 |
| After | 0 | 238 |

The runs' calm waits differed, so slow means 0.27 s before and 0.36 after. **The thaw still makes others wait,** for up to 0.95 s. The hundreds of queries that were waiting for that node all start again at once,
and more of them do now that partial replies leave later. None of the others' replies was stale.

## The crowd's 320 "redials"

No link had broken. The benchmark gave all dials since the start as those of one phase. Tracing each dial of 160 nodes on three cores showed 173 at the start, the stations' included, and 36 under load.
All 36 were probes: a starved station admitted to a lag of 0.6 s, so its agents asked another for its own, and stayed. Such probes get twice as rare each time. The benchmark now counts each phase's dials, and [a crowd's agents are more patient](crowd.md#pushing-1000-nodes).
