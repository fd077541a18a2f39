# What an agent spends when it is not answering

This describes commit 61162b4 or earlier. Much of that design was replaced: see [boundary-lane](boundary-lane.md).

**Problem.** Upkeep comes off the top of the budget, and between small virtual machines each message costs 0.25 to 0.5 ms of CPU.
The aim was to halve what an agent spends on anything but queries. **It was missed: CPU time fell by about a quarter.**

## Where it went

`python -m experiments.speed.upkeep variant=causes`, with four ranks a node, 4 commands a second and no queries. Times a second, and
microseconds each with the probes in:

| Cause | 22 ms steps, three cores | 132 ms steps, one core |
|---|---|---|
| The doorbell | 31 x 590 | 14 x 290 |
| ... rings that ended in a report | 21 | 7.5 |
| ... reading headers and tables, and making covers | 21 x 420 | 7.5 x 220 |
| Questions about outcomes, and their answers | 4 x 500 | 3 x 360 |
| Entries, each with a `Want` | 4 x 300 | 4 x 220 |
| Changing core | 0.23% of a core | none |
| Timers | 3 x 175 | 3 x 140 |
| Beats | 2 x 40 | 2 x 60 |

We expected commands to dominate. They were a third of the messages, but **frames were half to 70% of the time**. Of the agent's
samples, 57% are in the interpreter, 15% in the kernel and 6% in compiled code.

## What changed

- **Receipts.** A report carries the outcomes of up to 16 entries, and stations add them up. The gateway uses them only if they
  cover every rank once and nothing raised. Otherwise it asks, as before. `tree.md` kept them out so that reports had a fixed
  size; they are still bounded, and don't depend on the patches.
- **A want stays open** until a batch's worth of entries has been sent. A frozen agent is still sent little.
- **Timers are put back** by the frames and beats that come anyway. The folder is listed every 10 s, since new ranks ring.
- **A ring from a rank that was not the last** only arms the next one.
- **Only queries and streams make the agent change core.** One report a period can't be spread within a step.

Seeds 71 to 73, in turn, on a busy 32-core EPYC virtual machine. Packets include bare acknowledgements.

| | Before | After |
|---|---|---|
| `work=1.5`, 20 to 31 ms steps: % of a core | 1.96, 2.16, 2.15 | 1.56, 1.50, 1.68 |
| Wakes; messages; packets, a second | 52; 38; 60 | 35; 27; 46 |
| `work=7 cores=1`, 140 to 205 ms steps: % of a core | 0.68, 0.83, 0.66 | 0.59, 0.51, 0.55 |
| Wakes; messages; packets, a second | 23; 22; 36 | 19; 15; 28 |
| Charged as upkeep, ranks' calls included, % | 1.73, 1.83, 1.71 | 1.26, 1.26, 1.33 |
| The same with `rate=400 budget=0.05`: served of 3,600 | 375, 648, 601 | 364, 786, 881 |
| `work=1.5 rate=400 budget=0.05`: served of 3,600 | 831, 880, 998 | 608, 668, 970 |
| The same with `variant=price:0.5`, seeds 81 to 84 | 1,039, 1,123, 1,197, 1,015 | 944, 1,109, 976, 1,121 |
| The same, seeds 101 to 104, with early rings charged to upkeep | 1,320, 1,283, 1,009, 1,290 | 1,073, 934, 883, 1,094 |
| The same with `commands=0 seconds=6`: served of 2,800 | 1,104, 951, 1,016 | 1,089, 970, 1,020 |

**On shared cores at short steps, about 13% fewer queries are served while commands come** (fewer in 13 of 15 pairs). Upkeep there is still
charged 1.6 to 2.2%, nearly all for the ranks' own calls. So the accounts get their floor of 1.5% either way, and the saving goes to the
step. Receipts are charged with reports, inside that floor, and the queries' share is about 3% smaller. The rest is not traced. We blamed early
rings that were charged to queries, the later change of core, and rests that questions about outcomes no longer cut short. Undoing each did not help.

On one node with a spare core (`bench desk --nodes 1 --patches 1950 --work 5 --rate 200`, 29 to 36 ms steps), the queries' p99 was 7.7, 6.7
and 5.8 ms before, and 7.2, 6.6 and 5.0 after. The slowest confirmation took 69, 64 and 44 ms before, and 58, 51 and 45 after.

## What was not kept

| Option | Result |
|---|---|
| Read changed tables only when somebody asks (`variant=uncovered` bounds it) | 1.0% of a core against 1.7, in one run, which would meet the aim. But under the standard load every table is needed, so the cost only moves to queries. Counts and gaps' regions would go stale, and the first query after a lull would ask every node |
| The last rank to finish rings, by clearing a byte in the mailbox (`experiments/speed/last_rank_rings.patch`) | 26 wakes a second against 35, and 13 against 19 on one core. CPU time was the same within the noise, and each rank pays another fence |
| Answer a parent's beat only after 150 ms of silence, not 100 | About one message a second less at 150 ms steps, out of the margin before a node is called silent |

What is left is mostly one wake and one report a frame, at 0.5 to 0.7 ms. Only fewer frames would cut that much.

## Found on the way

The `paused` trial gave a gap whose region left out part of the frozen node. A gateway that linked after the node was dropped had no proof
of the last step, and answered from the one before; the region was of the last. Members now carry the covers of both.
