# The measured budget on real links

## The question, written before borrowing machines

Apart puts the gateways, the station, the log and the load on the ranks' own host. They share its memory bandwidth, and
the kernel's work of receiving a packet runs on the sender's core. So one machine can't say two things:

1. With four ranks a core and real links, is the standard load served, and does the instrument agree with the status?
2. Does [sending in the slack](sending-in-the-slack.md) shorten the step, or only the sensor's reading of it?

The smallest cluster that answers them is Small: four nodes of eight cores, with 128 ranks.

## What it showed

Commit dc5e08b, three gateways with etcd, one station, and steps of 81 to 103 ms. Each row is one run. No answer was wrong.

| Case | Budget | Phase | Served, % | Added, % | Status, % | Ack p99, ms |
|---|---|---|---|---|---|---|
| Ordinary | 5% | Steady, 15 s | 91.8 | | 5.9 | 44 |
| | | Turns, 80 s | 89.8 | **9.1 ± 1.9** | 4.7 | One was refused |
| The same, never sending in the slack | 5% | Steady | 100 | | 5.0 | 33 |
| | | Turns | 83.4 | **10.2 ± 3.0** | 5.4 | 3,145 |
| Tuned | 5% | Steady | 91.1; the rest stale | | 5.8 | 24 |
| | | Turns, 60 s | 71.3 | 4.2 ± 1.6 | 4.9 | Infinite; median 1,917 |
| Ordinary, queries alone | 10% | Turns, 60 s | 99.7 | 5.7 ± 1.8 | 3.1 | |
| The same, each agent paced to 60 MB/s | 10% | Turns, 60 s | 98.3 | 6.1 ± 1.9 | 3.6 | |
| Ordinary, commands alone | 10% | Turns, 50 s | 100 | 5.2 ± 2.2 | 3.3 | 24 |
| A planted 2.1% | | Turns, 40 s | | 3.6 ± 1.6 | | |

Release 8e48277 served 17 to 36% at this size. So service is mostly back, and **the 5% is not kept in an ordinary run, whose status says half of the truth.**

- **Commands are the largest part here,** at 1.7 to 2.5% for four a second. A reduction over 128 ranks takes some milliseconds. Letting a command's fate ride the next ballot would remove it.
- **I guessed that bursts of answers held up halos on the same link.** Pacing changed nothing, and the tuned run, which sent the same bytes, agreed with its status. These machines'
  tunnels use their cores, and the sensor counts only the agent's own CPU time. That is the next guess. It isn't tested.
- **The tuned run's stale replies** came from frames at every second step. Gateways now hold a query that would cross the next frame, which only the simulator has checked.
- **In turns the tuned run left the frame lane,** which it had kept while steady. The first frame after a bare turn finds everything changed, so the instrument may be the cause.

## The second question, written before borrowing machines again

Where do the four points go that the sensor doesn't see? On one machine it agrees with the instrument, so only real links can say. Small again, with each
process's CPU time on the nodes read in steady phases, with and without the load, and turns with loads that have the same messages but few bytes.

Commit e3409c0, with the budget at 15% and steps of 81 to 89 ms. The busiest node, in percent of one core:

| Phase | Sent beyond the solver's own, MB/s | Agent | The tunnel, its helper and the kernel's workers |
|---|---|---|---|
| Idle | 0 | 0.5 | 17.9 |
| Queries | 27 | 5.7 | 23.8 |

So the guess was a quarter right. The network's work on the agent's bytes is as large as the agent's own, about one point, at 0.2 CPU s/GB. We had been assuming 3.
An idle run added 0.5 ± 1.8% against a status of 1.4, so nothing fixed is hidden. With commands the status was 6.1, of which they took 3.1. The cores were idle for 30% of the time,
since Saltmarsh's reductions and halos block on these links. Each extra reduction is therefore dear, and removing those comes first.

## Following the work on Small

Each run asked whether a change that loopback or the simulator had shown also held on real links. All are ordinary, at the default budget, and each had different machines.

| Commit | New since the row before | Step, ms | Served, % | Median; p99, ms | Added, % | Status, % | Commands' part |
|---|---|---|---|---|---|---|---|
| b74f1cb | Writes with no reduction, a native ballot, one message a step | 102 | 99.97 | 167; 495 | 5.7 ± 1.9 | 3.7 | 0.6 |
| e8dec7f | The slowest node closes a boundary; the byte window; the rate that fits | 92 | 99.84 | 126; 270 | 4.6 ± 2.3 | 3.6 | 0.8 |
| 63eebec | Backlogs drain; stale answers are asked again | 90 | 99.95 | 113; 210 | 4.6 ± 1.0 | 3.0 | 0.4 |

What was not served was stale. At e8dec7f the byte window refused queries after every long step: 98.1% were served in upheavals, 98.6% beside a gather of 0.09 GB/s, and 86.9% among faults.
[With that mended](bursts-after-long-steps.md), upheavals had 100% and faults 94.6%. A frozen station had stopped service for 5 s, because no standby had been planned; its slowest query is now 0.65 s.
A run at 3bb842a had the same phase of turns, but its output was lost.

**Status is still 1 to 2 points low,** here and in lockstep on one machine. In both, the gap is about as large as the agents' own share. Counting that share twice would mend both,
but where ranks have slack on one machine the status is already right, and Apart would refuse a load that fits. It was not tried.

Wide was not borrowed, since Small served 99.9% with its p99 in bounds only in the last of these runs.
