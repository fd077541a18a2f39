# The last cuts to a step's cost, and why some musts stay missed

## The problem

At 03a48717, on Desk at 25 ms, an ordinary run added 2.2 to 3.6% where the must is 2.5, and lockstep 3.0 to 4.1 where it is 3.5. Tuned added 2.2 to 3.2 against 1.5. On Wide, ordinary added 5.3 ± 2.8.

**We found a quarter of the agent's time on Wide, and next to nothing on Desk.** Unless they say Desk, figures are from seven cores of a busy virtual machine, one run each.

## A node of Wide

`WIDE=1 python -m experiments.speed.one_of_many cold` runs 32 ranks that hold 1/121 of the mesh, with three gateways, sealed links and the whole standard load. Steps took about 290 ms.
The agent woke 9 to 12 times a step, at about 0.33 ms each, though a step had about four departures. A trace of the station showed why convoys fell apart.

- A gateway that had nothing at a departure kept that turn, and sent its next query at once. Where departures are evenly spaced, one that has passed is now lost.
- The station took any batch of the last 15% of a step for part of this departure. With steps of 267 ms or more that could exceed the gap, so it awaited nobody. It now goes by half of the gap.

| Change | Before | After |
|---|---|---|
| Both of those: wakes a step | 9.9 | 6.5 |
| The same: µs a step in waking, and in handling what comes down | 3,650 | 2,690 |
| The longest merge of layouts is kept until its lists change: µs | 940 | 240 |
| Records of questions that miss a rank are not sorted: µs in `join` itself | 242 | 172 |
| One word says whether any rank has a problem: µs in `Reporter.watch` | 223 | 148 |
| **The whole agent, µs** | **7,890** | **5,900** |

Two earlier runs of the old code took 7,030 and 6,660, on a quieter machine. So the gains in `join` and `watch` are within the noise, and the total may flatter.

Waits pay a little. With `python -m experiments.query.ragged calm:0 calm:1 calm:0:long`, the medians went from 289, 297 and 593 ms to 291, 300 and 607, and the p99s from 529, 574 and 989 to 536, 577 and 992.

The hot node's agent still takes 14 ms a step. Sealing and sending are 3.4, joining 2.7, and its layouts differ too much for the kept merge.
A cold rank takes about 1.7 ms: commands and their ballots 0.75, answers 0.4, accounts 0.15, and spare copies 0.18 at four times the usual budget.

## Desk

| Change | Its own gain |
|---|---|
| Agents under a lone gateway get the station's feed. They had asked again after every command | The agent's µs a query: 128 and 112 became 116 and 110 (`experiments/speed/pair.py`) |
| The digest of published steps is native | Its one line of large integers had taken 9 to 13 µs of each rank |
| Borrowing and editing while the clock is stopped are not charged | None in time. By turns, a tuned run's status had read 3.5 where a steady phase read 2.5 |

### What lost

| Tried | Result |
|---|---|
| A courier that waits in the event loop's place, and reads batches with no decoder (`experiments/agent/courier_waits.patch`) | We expected 30% of the agent. Switched at every tick, the wait took it from 16.1 ± 0.5 to 14.6 ± 0.5 ms a second. That is under 0.1 points of a step, on plain sockets only, and it rests on libuv |
| Entries that come close together share a write (`experiments/agent/entries_together.patch`) | At 200 writes a second the agent fell from 4.5 to 3.2% of a core. But among storms on three gateways, one user got under a third of another's share in 6 of 14 seeds, against 3 without it, and a test of that failed |
| A later bell | Not built. Halos are swapped within 0.3 ms of the last rank's boundary in nine steps of ten, so 1 ms is late enough |

We had guessed that a cold call costs by its bytecodes. With `BY_LINE=1` it seems to go by how much of the interpreter it touches for the first time in that step: one `getpid` takes 5 to 9 µs.
So removing one use of a common operation saves nothing.

## Memory was measured against too short a run

The bare run lasted 100 steps. But Saltmarsh's own peak grows, from 115 MB a rank then to 119 at 300 steps and 133 at 1,000, which is 4.4 copies of a field.
`bench table` now compares with a bare run of the same seed and as many steps. Lent memory then peaks at 5.1, 4.1 and 4.9 copies, where the old way read 9.3. Own memory peaks at 13.4.

**The product's memory has not changed,** and a difference of two peaks is rough. Its parts come to 5.9: the third set of changing fields is 3.45, the library's modules 1.6, and records, headers and the control block 0.9.
Own memory is two frames, or 11.5, and the same library.

## The distance left

These are single runs of a quiet Desk. Profiles are from `NODES=4 WORK=2.1 PAD_MS=0 python -m experiments.speed.account`, with the budget doubled if there is a client. Sampling made their steps 32 to 37 ms.
The allowances are for 25 ms, and all parts are in µs a step.

| Must | Allows | Added, % | Where it goes |
|---|---|---|---|
| Ordinary, 2.5%. The limit is 1.2 | 625 | 2.7 ± 0.8, with a p99 of 48 ms | A rank 524, and the busiest 647: answers 225, the ballot and accounts 93, the rest of `publish` 95, `apply` with its commands 51, spare copies 41. The agent 629, partly in slack: system calls 205, ticks and reports 161, entries and stamps 58, the loop and the courier 205 |
| No client, 0.5% | 125 | About 0.8, before these changes | A rank 153: the ballot and accounts 63, spare copies 50, the other calls 37. The agent 149, mostly in slack: ticks 70, of which a new run's surveys are 41, and beats 34. The ballot's reduction is also up to 50 longer than the solver's own |
| Tuned, 1.5% | 375 | 3.1 ± 0.6, at 29 ms | By timers, the mean rank's boundary takes 482 and each step's slowest 740. The solver's own kernel is 220 slower in steered turns |
| Tuned at 4,000 a second, 5% and 20 ms | 1,250 | 5.2 ± 1.1, with 98.9% served and a p99 of 204 ms | The boundary is the same, 480 and 733, and allocation does not grow. **The solver's kernel is 610 slower.** |

- **Ordinary** is within its interval of the must, and not shown to be under it. With a free agent, the busiest rank alone would use the allowance.
- **No client** would fit only with no spare copies, which are what a hung run is inspected by.
- **Tuned** is out of reach. Keeping a frame takes about 360, of which reading and naming the fields is 230. [Native loops](native-lending.md) took a tenth off that, and no line takes more than 6% of it.
- **At 4,000 a second** we had blamed allocation in `empty` and `edit`. That was wrong: the library's calls don't grow with the load. The kernel shares memory, and perhaps physical cores, with the clients, gateway and agents.
  Keeping idle cores awake did not help (6.1 ± 0.7). One node of two ranks served all of that load, with a p99 of 7 ms by turns and 24 steadily, and its gateway took 197 µs a query.
  With four nodes it has taken about 240, which fills one core. We take that for the cause of the p99, and did not trace it.
- **The opt-in line** is missed at 25 ms, since the ranks still answer there. Frames would cost a shared core what they cost a tuned rank, and the agent 890 to report each before it answers anything. The must allows 750.
- **Small writes** are at the edge. Two ranks served 200 a second of 100 m boxes, with a status of 4.4. Four ranks, with the benchmark's boxes (`--load writes`), added 6.1 ± 1.7% on the busy machine, and a steady run began to hold commands back after 9 s.
  A write takes each rank about 0.12 ms to apply, and as much again with its share of ballots and receipts.
