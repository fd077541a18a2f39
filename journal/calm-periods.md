# Settling the accounts rarely

## The problem

On one node with 1/4,096 of the mesh and the whole standard load, the sensor and accounts took a rank 182 µs of 1,056 at steps of 250 ms, and 594 of 2,247 at 1 s. One settling takes 700 to 950 µs of cold Python, and at 1 s steps it came at every second step.
No part stands out. With timers, the controller took about 110 µs of it, the look at the memory limit 130, the kernel's idle times 60, and eight other parts 15 to 55 each. So the cure is to do it less often. [An earlier try](busy-cores.md#settling-less-often) met floods late, and was dropped.

## The rules

A period is **calm** if the last one had nothing to decide: steering took under 70% of the budget, steps and signals were steady, no account was in debt, and nothing was being spaced out. Each calm period has twice the steps of the one before, up to 16, which is also the span of the status.

- It ends early once steering has run ahead of its target by half a second's worth. `native/sums.c` checks that at each ballot, on figures that all ranks share. A rank whose waits in collectives have run as far ahead votes to end it.
- An agent's news ends it, as it does any period.
- Once a second the ranks still tell of their work, show their step, and look at the memory limit if 2 s have passed.
- A gateway lets its income run 16 steps ahead of a report whose share is that low. It needs no new message for that.

A timed call also reads only the CPU clock while its thread has kept its core. That is one system call in place of four, and the other two are made only after an absence. So a solver that blocks is seen as before.

## What it gains

These are CPU times of a rank and step, with both changes together. The commit and its parent ran at once on separate cores, on a machine whose load was about 65 on 32 cores.

| Steps | Before, µs | After | Steps that settled, % |
|---|---|---|---|
| 850 ms | 1,642 ± 58 | 1,420 ± 72 | 49, then 8 |
| 900 ms, with the cores swapped | 1,856 ± 95 | 1,485 ± 65 | 51, then 20 |
| 230 ms | 916 ± 31 | 917 ± 39 | 13, then 10 |

So it saves 14 to 20% at steps near 1 s, and **nothing that can be measured at 230 ms**. There the periods already had eight steps. The clocks were not measured apart; with timers they had taken 28 µs of a step.
An earlier pair beside release a398f9ad read 1,654 ± 103 and 1,638 ± 269, but its two sides also differed by every fix of this release.

A flood of 700 queries a second was added to a calm run in the simulator. These are the means of three seeds over its first 24 steps.

| Steps | Short periods: added, % | The first calm form | Kept |
|---|---|---|---|
| 250 ms | 10.9 | 11.2 | 10.9 |
| 1 s | 9.9 | 10.2 | 9.8 |

The first form lost the debt of a flood's first steps in the long period's mean, and let that period outweigh the next ones. Both are now corrected.

## What failed

- **Calm below 80% of the budget.** A load that sits at that share went in and out of calm, and a test of slow spells then began to rest. It is 70%.
- **Correcting the weights after every longer period,** and not only calm ones. That moved a test of floods across its limit, with no gain.
- **Calm while frames are kept for clients.** A field then stayed in the frames for up to 16 steps after its minute. Such runs are never calm.
- **Calm while there are neither clients nor frames.** An agent's news takes two ballots to end a period, so the first client waited a step longer for frames. Those runs are calm only if they can't keep frames.

## What stands in the way

The limit is about 5 µs a step. At 1 s steps, settling still takes 80 to 150 µs of a step, and the look at the memory limit about 65, by the timers. One look for a whole node would save most of the second, but the other ranks would hear two ballots later.
A settling itself is no cheaper than before, and a run near its budget still pays for one every second or two. Its votes are now named structs, which is easier to read and was not timed. A smaller controller is what would help.

The status and a dead run's spare frame can be up to 16 steps older than they were.
