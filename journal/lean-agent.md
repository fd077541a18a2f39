# A leaner agent, and where it runs among ranks that share cores

## The problem

On Apart the standard load added 5.5 to 6.6% to a 100 ms step. The agent was about 1,180 µs of each core and step, where sending its bytes needs 550.
`perf` showed why. Above 1 MB on a sealed link the [fast path](courier.md) gave way to Python, which joined all answers into new cold buffers before it sealed them.
The busier node of Apart sends over 2 MB a step, so it hardly ever took the fast path.

All figures are from eight cores of a virtual machine that other work kept busy. A wrapper timed each call by its thread's CPU time, and the steps took 113 to 156 ms.
[The step's account](step-account.md) has the totals.

## Sending

The fast path now copies from the outboxes into a lot of 256 kB, has that sealed and sent, and goes on to the next. So the copy, the cipher and the kernel's copy all work in the core's cache.
It releases an outbox only after the last lot. Between two lots it calls the meter, which may move the agent to another core.

We drew one of these at random for each boundary of one run. The figure is the boundary's CPU time over a line fitted to all of them, which was 500 µs and 0.98 ns a byte.

| Way | Boundaries | Time, with its 95% interval |
|---|---|---|
| Python, with portions, as before | 26 | 1.30 ± 0.08 |
| **The fast path, in lots of 256 kB** | 65 | **1.00 ± 0.10** |
| Lots of 128 kB | 67 | 0.94 ± 0.05 |
| Lots of 66 kB | 82 | 1.09 ± 0.06 |
| Lots of 256 kB, and never moving | 81 | 0.86 ± 0.05 |

So a large boundary takes about a quarter less. With the old limit of 1 MB applied to each message, 37% of the boundaries still went to Python. The limit is now 2 MB for each gateway, and 8 MB in all.
**That has a price which we did not measure.** A station passes a message on only when all of it has come, so on a link of 50 MB/s a message of 2 MB may wait 30 ms longer than its portions would.

- We did not seal straight from the outboxes. A step has about a hundred pieces of 35 kB, and Python's work for a record costs as much as copying one.
- We did not cut portions in C. Python would still need its own for unusual boundaries, so the rule would be written twice.
- A usual boundary was already one write, unless it is large.

Python clients now use [large records](large-records.md) for queries too. A gateway's time in ciphers fell from about 3.0 ms a step to 1.0, of 15 to 23. Those are two runs, whose steps took 156 and 139 ms.

## Placing

We expected up to 0.9 points from running the agent on the core with most slack. We replayed traced steps with the agent's work moved, and took the mean growth of the steps that had no regrid.

| Where the agent's work goes | Run 1, µs | Run 2, µs |
|---|---|---|
| Evenly over the node's three cores | 913 ± 74 | 1,140 ± 90 |
| All on a core drawn at random | 1,120 ± 200 | 1,144 ± 304 |
| All on the core that waited longest in the last step | 1,118 ± 240 | 1,200 ± 276 |
| The same over the last 16 steps | 1,258 ± 244 | 1,013 ± 310 |
| All on the core that will wait longest | 120 ± 76 | 61 ± 84 |

**On a busy host the gain is nothing.** Each of the six cores ended 12 to 20% of the steps, and their mean waits were 7 to 9 ms. Only foresight would help, and to
[wait until a core is idle](sending-in-the-slack.md) costs every reply a step. An earlier prototype on a quieter host had gone from 1,222 ± 129 to 1,024 ± 160 µs by slack.

So where ranks share cores, the agent now counts as slack only what a core waits beyond twice the least wait on its node. It follows a lasting imbalance, and spreads itself evenly over chance.
With all of the waits taken for slack, the status charged the agents 1.4 to 1.6 points in five runs. With that rule it charged 1.1 in one run, whose loss was that of an even spread: 1,012 µs against 1,011.
We had no quiet host on which to show a gain from following an imbalance.

**A wrong turn.** Moves take a seventh of the agent's time, so for a while it stayed on a core that still had slack. Its mean fell from 962 to 884 µs a core, but the step's loss rose from 709 to 779.
Those were two runs, and the replay agrees: one lump on the core that turns out to be last costs more than the moves. We took it back.

## The bytes on the links

We changed nothing. Exact windows of real water shrink only 1.2 times, and windows of one step seldom share a sample. The witness fields would compress to nothing, which would only flatter the benchmark.
