# The crowd, and the soak

The question was whether anything grows faster than the job needs, which only full counts can show. All runs were on one
32-core, 125 GB machine that was doing other work too, so counts and memory mean something and times very little.

## Full count

4,096 ranks and 2 million patches of 4x4, under 40 queries and one command a second, at commit 04195c5. Every answer
was compared with a replay of the log on 20 or 24 ranks, which doesn't check the owners in a layout.

```
python -m bench crowd --duration 20 --flood 40 --replay-ranks 24
python -m bench crowd --nodes 128 --ownership scattered --duration 15 --flood 45 --replay-ranks 20
```

| | 1,000 nodes, curve | 128 nodes of 32 ranks, scattered |
|---|---|---|
| Ready after | 83 s | 82 s |
| Answers equal to the replay | 2,477 of 2,477 | 2,480 of 2,480 |
| Commands, each once and in order | 61 | 64 |
| Refused | 3, while one step took 8 s | 0 |
| Links redialled; queries retried | 0; 0 | 0; 0 |
| Largest agent, station, gateway (MB, less frames) | 86, 40, 52 | 98, 43, 52 |
| Descriptors: rank, agent, station, gateway | 44, 29, 47, 60 | 125, 83, 47, 62 |
| Memory that the machine lost, other work included | 96 GB | 100 GB |
| Of that, shared memory | 7.1 GB | 7.2 GB |
| Mean step | 1.1 s | 3.1 s |

Nothing had to change to make it run. Most of the memory is the ranks' interpreters, at 18 to 20 MB each. Saltmarsh
needs one ghost swap and one reduction a step, and three more swaps and a sum at a regrid, at any rank count.

## What grows

![Each role against nodes, patches and clients](../docs/images/crowd.png)

The smaller points are from `crowd --replay-ranks 0 --duration 8` with the sizes below; the 64-node run at 128,000
patches had `--clients 10 --clients 40 --clients 160 --clients 640`. `crowd-plot` draws the lines that they print.
Steps came at 0.4 to 11 a second, and the part of each figure that is spent on frames follows that.

| Nodes | Ranks | Patches | Clients | Messages/s: agent, station, gateway | Gateway MB/s | CPU ms/s: the same three | MB: the same three |
|---|---|---|---|---|---|---|---|
| 16 | 64 | 32,000 | 40 | 34, 627, 85 | 2.3 | 16, 55, 30 | 84, 41, 42 |
| 64 | 256 | 128,000 | 40 | 20, 688, 112 | 3.4 | 7, 51, 40 | 84, 40, 44 |
| 250 | 1,024 | 500,000 | 40 | 14, 464, 203 | 4.9 | 5, 29, 41 | 84, 41, 47 |
| 1,000 | 4,096 | 2,000,000 | 40 | 10, 341, 501 | 7.4 | 2, 14, 56 | 86, 40, 52 |
| 64 | 256 | 500,000 | 40 | 16, 574, 102 | 4.6 | 7, 35, 30 | 88, 43, 45 |
| 64 | 256 | 2,000,000 | 40 | 16, 547, 93 | 6.4 | 12, 36, 32 | 105, 45, 49 |
| 64 | 256 | 128,000 | 640 | 22, 758, 119 | 3.2 | 7, 55, 48 | 84, 40, 46 |

- With 62 times the nodes, the gateway has 6 times the messages and twice the CPU. At 1,000 nodes on the curve it
  skipped 82% of the stations that it could have asked. With scattered ownership it could skip none.
- Bytes grow with patches because answers do: a finer mesh has more distinct cells in a window, and longer layouts.
- An agent grows by about 0.7 kB for each patch of its own node. At that rate it passes 150 MB near 100,000 patches a
  node; the full size's nodes have 2,000 to 16,000.
- Clients cost the gateway about 6 kB each, and the tree nothing.
- **Rosters grew faster than the job needs.** 8 MB of registry traffic reached the gateway in 7 idle seconds, against
  26 kB a frame. A roster carried every declaration, and was sent whole whenever one node's stall flag changed, which a
  slow step does on all nodes. Commit 097d7e8 slimmed them; the crowd has not been run again since.

## Pushing 1,000 nodes

The question was what a station and a gateway spend at this count, and what breaks first. These runs had eight cores and about 60 GB, so they have 1,000 or 1,536 ranks, not 4,096.
Every process was short of a core and had cold caches, so the CPU times are upper bounds. Each row is one run of 20 s.

| Ranks; patches | Lane | Queries a second | Step, s | Gateways | CPU ms/s: agent, station, gateway | Messages/s: the same three | Not served |
|---|---|---|---|---|---|---|---|
| 1,000; 250,000 | Boundary | None | 0.67 | 3 | 0.8, 7, 25 | 1.5, 51, 82 | |
| The same | | 400 | 2.2 | 3 | 2.2, 29, 429 | 19, 620, 590 | 50% |
| The same, with the first change below | | 400 | 1.8 | 3 | 1.5, 25, 351 | 23, 740, 810 | 10% |
| 1,536; 2 million | Frames | 100 | 5 | 1 | 2.8, 29, 189 | 17, 570, 1,290 | 8.6% |
| The same, with the second | | 100 | 5 | 1 | 2.9, 27, 149 | 15, 530, 1,470 | 1.0% |

In the last run all 2,081 answers equalled the replay, and the machine lost 57 GB. An agent had 35 MB of its own, a station 51 and the gateway 61.
**A station is far from its limit,** at 3% of a core, or 1.4 ms for each node and step. Every agent receives every question for the ranks, which is 90 kB a second at 400 queries.

**The gateway broke first.** Once one node had missed a batch, each further message of answers made it judge every query of that batch again, which was 40% of its time.
It now does that only when the last node has answered. A message cost it 0.73 ms before, and 0.43 after.

What is left grows as messages times open questions, since a node has a record for each question even if it holds none of the region. A station merges only the answers that come within 4 ms.
Here they came over a second, so nearly every node's went up alone. On 1,000 machines I expect about 250 messages a step, and a tenth of a core. If a real gateway's profile shows `Tallies.take`, have stations hold answers for longer.

**Agents kept changing station.** They dialled 3,521 times in 20 s, and in another run 1,116 left a "slow" station. A lag counts as slow from 40 ms, and on this machine every process waits longer than that for a core, so a probe often found a luckier one.
Each move sends a roster to every gateway, and makes queries that need that node start again. One maximum of the whole domain took 18 s, probably for that reason.
A crowd already has longer heartbeats, so **the threshold is now at least a fifth of the heartbeat.** That changes nothing at the default, and left 145 dials.
My first rule, never to blame a Unix socket, did nothing, because starved stations admit to the lag. On real hosts that lose much time, such moves can still happen, and get twice as rare each time.

With a track, all 1,035 roles [asked the gateways](launch-ending.md#every-role-waits-for-the-last-maps) and ended in 3.9 s. A killed station, agent and gateway each answered a maximum again within 3.5 s, which is a few of these steps.

## The soak

`python -m bench soak` on 3 cores, at commit 929c39e: 30.5 minutes, 264,181 answers and 34,061 commands, with new
connections every 16 s, and gathers, subscriptions and a large scatter in each cycle. The 87,445 answers that need no
replay were right.

| | 2 minutes | 13 | 15 | 30 |
|---|---|---|---|---|
| Rank, MB | 145 | | | 145 |
| Agent, MB | 196 | 208 | 208 | 208 |
| Station, MB | 58 | 65 | 52 | 58 |
| Gateway, MB | 72 | 87 | **165** | **171** |
| Shared files; MB | 6; 137 | | | 6; 139 |

Descriptors stayed within one of their first count, and no process restarted. **The gateway was not flat**, in two ways:

- It jumped by 78 MB in the cycle when other runs starved the clients of CPU, and stayed there. It may hold 96 MB of
  unread replies; eight clients that stop reading take it to 175 MB. In that short trial the memory came back by
  itself, but in the soak it stayed in the heap. Roles now call `malloc_trim` every 20 s while they are above 110 MB.
- It crept by 0.4 to 1.3 MB a minute. That fits the log's caches of recent commands and clients filling, which are
  bounded, but the soak ended before the creep did, so this is not shown.

The agents and ranks here had compiled their kernels in the same process, which happens once in a checkout. That leaves
about 110 MB in an agent, and takes it over 150 MB until it is started again from a new parent.

A second soak, with `--spell 8` at commit 3ca0176, had the trimming and ready kernels. Over its first 13 minutes and
19,183 commands, readings rose and fell: the gateway from 64 to 97 MB, the station from 52 to 68, and
the agents from 101 to 115. The gateway's highs still crept up.
