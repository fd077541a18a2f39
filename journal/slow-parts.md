# Naming and leaving slow parts

## The problem

Every rule for failing over went by silence. A station that was stopped for 450 ms in each 500, or was 100 ms away, was never
silent for long enough. Query p99 was 0.7 to 0.8 s, against 30 ms, and the status said "ok".

## The design

| Figure | How it is measured | Cost |
|---|---|---|
| A link's delay | A parent's stamp leads a write that is going anyway, and the child's echo leads its next | No write. Up to 7 small frames a second each way |
| A station's or gateway's pauses | How late its own timer fires | The timer was there |
| A node's work | A rank's step less its waits in reductions, from the sensor's sums | One word a period |
| Other gateways | Stations say which they reach, and with what lag | No links between gateways |
| A client's gateway | A timed login, plus the lag that the gateway reports | One each 2 s, only while requests wait |

A figure is the second lowest of the means of four spans of 0.7 s, so one stall names nothing. A link that carries a megabyte
in a span counts by its quickest round trip, since its queue is its own. A station's table for 32 nodes is 900 bytes, twice a second.
Finding the slow ones among 1,024 made-up nodes takes 0.27 ms, when a status is asked for.

Leaving takes a delay of 40 ms and another part with a third of it. Going back takes under 30 ms, or 1.5 times the present
delay. A part that has been left is still measured, so nobody returns to find out. One that is slow only when used would still
flap, so each such move doubles the wait. Every agent and client tries the others in its own order.

Not built: judging by queries' waits, which are mostly for the step; and listing slow parts as problems, which a busy host would fill.

## Measured

`python -m experiments.slow_parts 5 chosen pauses:station1 distance:gateway1 distance:station0 pauses:gateway2`: real processes
behind delaying relays, with 3 gateways, 2 stations, 4 nodes, 50 ms steps and 200 queries a second. Everything shared three cores.
Each side is one run, and tests ran beside part of the later one. That run came before the last three rows of "What went wrong".

| p99, ms | Before: calm | From 7 s on | After: calm | First 7 s | From 7 s on | Named after |
|---|---|---|---|---|---|---|
| A station pauses | 30 | 819 | 64 | 797 | 65 | 2.1 s |
| A gateway is 100 ms away | 31 | 370 | 74 | 402 | 43 | 2.7 s |
| A station is 100 ms away | 36 | 677 | 56 | 758 | 107 | 2.0 s |
| A gateway pauses | 123 | 1,283 | 31 | 272 | 39 | 2.6 s |

Nothing else was named, no query failed, and 23,904 replies and 969 commands kept the promises.

## What it misses

A packet relay between network namespaces gave loss and a rate limit. Calm p99 was 20 to 39 ms. Two runs, from 7 s on:

| Link | p99, ms | Named |
|---|---|---|
| A station's, with 5% loss | 230, 667 | No |
| A gateway's, with 20% loss | 348, 481 | In one run |
| A station's, at 1 Mbit/s | 2,007, 2,491; before, 703 and 2,607 | Not at the two moments that were read |

In one run at 1 Mbit/s, 22% of the first 7 s of replies were incomplete, and said so. Two trials of the earlier code had none. The cause was not traced.

Loss delays a few messages by 200 ms or more and leaves the rest alone, so a figure that ignores single stalls ignores it too.
So a parent now reads the kernel's count of retransmissions, less the needless ones, and a link that loses over 2% counts as adding 200 ms. One run of each, with the budget lifted:

| p99 in ms, from 7 s on | Calm | A gateway's link loses 20% | Then a station's loses 5% |
|---|---|---|---|
| Each connection has its own count | 160; 18 | 856; 479 to 682. Named after 5.6 and 4.1 s | 176. Named after 2.5 s |
| The count outlives connections | 16 | 22 to 26. Named after 2.6 s | 16 to 20. Named after 3.4 s |

Loss breaks connections, and each new one had looked sound. The price is that a healed link stays named until it has carried a few hundred packets, and an agent that only tries it now and then may stay away for many minutes.
Two sound nodes were named too, while the gateway still was. A station's link at 1 Mbit/s still missed in the one run, before that last change: p99 was 2.2 to 3.1 s, and it was named after 14 s.

The ranks answer for 10 s once queries keep coming too late for frames. That outlasted a slow station that had been left, and lapsed every 10 s behind one that couldn't be. Now only the late nodes are told, and each holds it until its way up changes or is quick. The hold has since been cut to 3 s, because [it outlasted a slow gateway too](lucky-seeds.md).

Waits for halos count as work, since the library can't see them. A client that only subscribes seldom has a request waiting, so it seldom times its gateway.

## Throttled links

A throttled link is quick again once everybody has left it. So it lost its name, and an agent went home every 10 s, at a cost of 0.7 s each time. Before they left, stamps' answers were behind seconds of replies, so the figure had no samples.

| Option | Verdict |
|---|---|
| Double the wait before each return | The first returns still cost as much, and nothing is named between them |
| Ballast in the answer to a greeting | It keeps agents away, but not clients, and tests one direction |
| Keep a suspect link full | It ruins a narrow link that has no rival |
| **A stamp carries 64 kB, which the station sends back** | Chosen. Agents, clients and the status already go by that link's figure |

A round trip of over 0.2 s or a new connection starts the tests, and a quick test ends them. The quicker of the last two counts, and the link then rests ten times as long, up to 15 s. A stamp that is unanswered after 0.7 s counts by its age.
The two changes were not timed apart.

`python -m experiments.throttled FOLDER SEED station0:1mbit ...` runs the standard load at 100 ms steps, with everything on three cores of a busy host. Calm p99 was 27 to 44 ms. Each figure is one run, with seed 5 or 6.

| Link | Before: named after, s | Still named from 7 s on | p99 from 7 s on, ms | After: named after, s | p99 from 7 s on, ms |
|---|---|---|---|---|---|
| A station's, 1 Mbit/s | 2.6 | Yes, for its loss | 588 | 3.7, 3.8 | 30, 38 |
| A station's, 8 Mbit/s | 1.8 | No | 34 | 2.1, 1.9 | 27, 40 |
| A gateway's, 1 Mbit/s | 11.5 | | 192 | 4.0 | 73 |
| A gateway's, 8 Mbit/s | Not run | | | 2.8 | 60 |

At 1 Mbit/s a gateway's host seems silent, so `tend` replaced it late in both runs. In the later one its name lapsed for a while, as the stations lost their links to it.
The first 3 s beside a station at 8 Mbit/s are bad on both sides: the onset's p99 was 2.8 s before, and 3.2 s in one run after. In the other, over 1% of its queries were not served. The ballast may add to that.
My first try gained nothing: a test whose connection broke never ended, so no other began.

A pausing station is still named after 2.1 s, and p99 from 7 s on was 57 and 41 ms, against a calm 34 and 58. In one run with the log's tests on the same three cores it stayed at 2,033 ms, against a calm 221. That was not traced.

## What went wrong

| First try | What happened | Now |
|---|---|---|
| An agent compared its link's figure with one round trip to another station | An agent that was itself pausing was not named. Moving starts its figure again | Unless the station admits to a lag, the other link is measured in the same way first |
| That measurement kept the timeout of a greeting | It never finished, so nobody went home | It has its own time |
| A late login counted only against a gateway that had been left as slow | A client moved up to 7 times around a distant gateway | Any late login puts off the return, and it leaves once |
| A client would not flee a quiet gateway for one that reported a lag | With all gateways hiccuping, clients stayed on the frozen one | A prompt answer is enough, as before |
