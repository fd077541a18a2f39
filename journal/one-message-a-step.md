# One message each way for a node and step

## The problem

In the boundary lane each of three gateways sent about four batches a step, and an agent answered each gateway in a write of its own, after
a report in another. That was about 14 messages for a node and step, at 0.25 to 0.5 ms each on a small machine. Yet the ordinary p99 on Desk was 65 to 193 ms,
against in-band's 60, because of three hold-ups that were meant to save the same cost.

## The design

**Up,** an agent corks its link while it reports and answers. Its survey rides on a boundary, in place of a timer.

**Down,** the agents' parent times the steps by their first answers, and tells every gateway how long to wait (`tree/timetable.py`). The batches then come together,
and go on in one write, with any few entries that have come meanwhile.

| Who keeps the time | Result |
|---|---|
| Each gateway | Not built. Each would learn its own lead, and one with no answer in a step loses the phase |
| Gateways send at once, and each station holds | Not built. Stations would cut at different batches, so the ballot would have to wait for the earliest node |
| **Stations announce, and gateways keep to the earliest** | Kept |

**The slowest node's vote now closes a boundary.** The ballot took the lowest batch that any node had when it voted, so every query lost the quickest node's slack: 5 ms on Desk,
and 20 to 30 ms of 105 on four machines. It now takes the highest, since ranks read the batch only when they answer. A node that keeps lacking batches votes the old way for a while.

In the simulator, with even steps of 100 ms and 400 queries a second, an agent gets 1.0 writes a step and sends 0.99, or 1.14 and 0.99 with seven gateways. The p99 is 1.19 steps.
CI holds 1,000 nodes to 1.2 each way. At that size, with 500 ms steps and toy answers, handling messages takes 4 to 5% of a gateway's core, and 0.5 to 1.4% of a station's.

## Real steps are uneven

One message is enough only if the boundary can be foreseen. We replayed 1,016 steps from four machines through the timetable. Their mean was 104 ms, and their quartiles 76, 90 and 123.
The way down is taken as 15 ms, and the way back is left out.

| Rule | Messages down, a step | Median; p99, ms |
|---|---|---|
| Every query at once: the limit | 100 | 67; 227 |
| Four times a step | 4 | 80; 241 |
| Once, before the shortest of 48 steps would end, and again when a step is long overdue | 1.6 | 94; 264 |
| **And a second time if most steps are longer than that** | 1.9 | 90; 259 |
| The same, but overdue at 1.1 median steps | 2.2 | 85; 252, but 285 against 271 if the way takes 30 ms |
| Only the last 16 steps count | 1.9 | 86; 263, and 299 |

So a solver with uneven steps gets nearer two messages than one. Steps of over 0.2 s also need beats, or a frozen station would not be left within a second.

## Each change alone

| Change | Before | After |
|---|---|---|
| The timetable, with a long lead and the old ballot. One node of 12 ranks on 3 cores, one run each: the agent's wakes a second; its % of a core; median and p99, ms | 69; 4.9; 81, 159 | 58; 5.4; 114, 220 |
| The slowest node closes, the lead starts at half, and the second departure. Four machines: median and p99, in mean steps | 1.7, 3.1 | 1.4, 2.8 |
| No gaps for users who are short. One overloaded node, two pairs on a disturbed host: served % | 60, 46 | 80, 56 |

On Desk at 26 ms steps the ordinary wait became 32 and 61 ms, beside in-band's 24 and 65. Later runs, which had other changes too, gave 26 and 54, and 27 and 49 in lockstep.
The limit is about 14 and 35.

## What we got wrong

- **That messages were the agent's cost.** At 27 MB/s it took 49 ms a second, and everything that came down was 2.8 of those. Sending took 13 in the kernel, sealing 9, joining 5,
  taking the rest from the outboxes 4.4, and moving between cores 2.4. Its CPU time did not measurably fall. Joining by reference might save 3 to 5, and was not built.
  Fewer messages matter to the many nodes that hold little, and not to the busiest.
- **That the lead could be found by probing.** Shrinking it until a batch missed cost one boundary in 135, and that alone put the p99 over two steps. It now shrinks three times more slowly.
- A short cut for boundaries that leave only answers had never been taken, since it compared the wrong item of a tuple. That is why it [had shown no gain](large-records.md).

## Not built

A node that holds nothing of a batch still gets it, and says so. Routing by region would spare only a fifth of them, because of whole-domain queries.

The frame lane still reports each frame. Reports on a lease would add a way to answer from an old frame, and from 0.2 s a step a report only displaces a beat.
Adding 0.3 ms for the report to an unwatched frame's cost, where agents share cores, would stop such frames at short steps. With that, dear views added 6.3% in the model of cores, so it was left out.
