# Keeping clients spread over the gateways

## The problem

At 4,000 queries a second, `faults targets --lanes 1 --budget 1 --peak --rate 4000 --seed 161687` refused 3 to 5% and passed
1 s behind a frozen gateway. The same 10 cores served 8,000 a second with no faults, so the load was not the cause. A trace of
each gateway's sweeps showed three.

| Cause | How it showed | Change |
|---|---|---|
| A client stayed where a failover took it, and preferred a link that was open | After three faults one gateway had 3,900 queries a second, at 95% of a core, and the others under 100 | Each client ranks the gateways at random, and goes back up once one says that it is fit |
| The window followed the measured capacity. Gateways share a stage in proportion to their windows | One with 5 ms served 1,000 a second beside two with 30 ms that served 3,500, and its queue became a flood | The window is fixed, and halved if there are several gateways |
| Second tries take a quarter of the work, so the queue grows while they drain | Floods were declared at waits of 0.3 s, with the total about level | The queue must drain only once they are done |

Fit means that the gateway reaches the log and every rank, and has no queue. So nobody returns to one that is still starting, or
is half cut off. While a node is lost no gateway is fit, and clients stay where they are. A gateway that fails again and again
now costs its clients a failover each time.

A gateway can call itself fit and still fail a client: it takes 4 s to find that it has lost the log. In the simulator one that
swallowed commands got its client back, and held it up for a second, 28 times in a minute. So a client that has left a live gateway
asks again only after 4 s, and doubles that each time, up to 32.

## Measured

Each row is one run of the scenario, without the replay, on 10 cores of a 32-core EPYC whose load average was 10 to 20. Waits are
the longest of three faults, in ms. A star leaves out faults that met the backlog of an agent's fault just before.

| Code | Seed | Refused of 400,000 | Gateway killed | Frozen | Station killed | Frozen |
|---|---|---|---|---|---|---|
| 8367375 | 161687 | 21,289 | 55\* | 1,097, and two with refusals | 70\* | 882 |
| Clients go back | 161687 | 6,014 | 180\* | 820 | 70\* | 1,295, with refusals |
| And a fixed window of 30 ms | 161687 | 5,936 | 95\* | 726 | 238 | 1,015 |
| | 904417 | 6,679 | 56 | 712 | 188\* | 1,081 |
| Of 15 ms | 161687 | 4,676 | 80\* | 756 | 67\* | 934 |
| | 904417 | 15,325 | 64 | 739 | 190\* | 1,028 |
| And no flood beside second tries | 161687 | 5,578 | 33\* | 710 | 87 | 958, with a stale reply |
| | 530871 | 0 | 56 | 668 | 156 | 901 |
| | 277349 | 0 | 146 | 664 | 168 | 860 |

The generators themselves were up to 330 ms late, which the waits include. The runs scatter too much to rank the two windows by
refusals. We chose the half because 21,566 queries were tried again with it, against 30,801, on seed 161687.

In `minutes`, seed 618203, nothing failed, kills held queries for 59 ms at most, and the p99 was 18 ms with gateway kills and 33 with
station kills. The longest wait at any time was 365 ms, when a generator was 348 late.

With floors of 5, 15 and 30 ms under the old window, in turn on three seeds of `experiments.returns`, the longest wait from an
agent's return was 740 to 1,288 ms, 706 to 1,205 and 483 to 1,221. A lone gateway under a flood served 2,976 and 4,276 a second with the
old window, and 3,845 and 3,888 with the fixed one. Over a slow link the fixed window aged replies by a step, until the floor
on bytes in flight went from 4 MB to 1 MB for a link that has been measured.

## What failed

| Tried | Result |
|---|---|
| Counting second tries into the backlog that must drain | Its margin grew with them, and a load just over the capacity stood at a wait of 0.5 s |
| Second tries first, while they are fewer than the queue | New queries waited 0.4 s for them |
| First place for flights that the queue had waited behind | With a fixed window, 902 ms against 888 in the simulator |

## What limits the recovery from an agent's faults

An agent that is away for 1.5 s leaves about 3,000 queries. If the next fault comes 1.1 s later, it can meet that backlog. Queries
have then waited up to 3.6 s, and some have been refused.

We sampled every process while such backlogs drained. Agents used 15 to 30% of a core, stations 20 to 40%, and gateways 45 to 75%.
The harness's own process, where one thread carries every link, used 75 to 90%. Agents don't pile up on a station, since they go
home within 10 s.

| `python -m experiments.back_to_back SEED`, seeds 21 to 23 in turn, nine pairs of faults | Most served a second | Drained, ms | Longest wait, ms |
|---|---|---|---|
| Through the harness's proxies | 7,020 to 9,736 | 701 to 2,884 | 1,639 to 3,575 |
| The same, with windows twice as large | 6,260 to 10,336 | 628 to 2,190 | 1,666 to 3,331 |
| With no proxies (`direct`) | 9,440 to 12,900 | 488 to 718 | 1,618 to 1,867 |

Waits include the 1.5 s of the fault. The load average was 20 to 25, and nothing was refused. So the proxies are the limit, by their one
thread or by the core that it takes, and nothing was changed.
