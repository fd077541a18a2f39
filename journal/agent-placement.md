# Where and when an agent runs, if it has no core

## The problem

With every core in use, the first boundary lane added 5.8 ± 1.3% to a 21 ms step on a slow host, though it was charged
4.2. About half of the charge was the agent's: it wakes two or three times a step for batches, and once to send the
answers.

## What we tried

Fourteen 8-core machines each ran every variant, in random order: one node of five MPI ranks, 26 ms steps, 250 queries
a second, 14 s of turns. The intervals are over the machines. "Direct" leaves out the stencil's own variation.

| Variant | Added, % | Direct, % | Median wait, ms |
|---|---|---|---|
| No queries | 0.3 ± 1.1 | 0.4 ± 0.4 | |
| The agent moves on after each millisecond of work | 5.4 ± 1.2 | 4.0 ± 0.3 | 26 |
| It stays where the kernel puts it | 5.5 ± 1.1 | 4.5 ± 0.5 | 25 |
| It moves to the core of the rank that waits longest in the reduction | 4.6 ± 0.8 | 4.5 ± 0.5 | 25 |
| It moves on, and runs under `SCHED_BATCH` | 2.7 ± 0.7 | 3.1 ± 0.4 | 28 |
| It moves on, and gets one batch a step | 2.4 ± 1.1 | 3.3 ± 0.5 | 34 |
| The in-band peer | 3.3 ± 1.0 | 2.5 ± 0.3 | 16 |

We had most hope for the rank with the most slack: its core should be free for the taking. It gained nothing. Our
reading is that the ring comes just before the halo exchange. A rank that loses its core then holds up its neighbours,
whatever slack it will have at the end of the step. `SCHED_BATCH` only stops a waking process from taking the core at
once, so the agent runs a few milliseconds later, inside the stencil. We did not trace that, but it fits: the same
work, moved by 2.5 ms, costs a point less.

A second farm of twenty machines agreed. Without the moves, `SCHED_BATCH` read 4.1 ± 0.5 against 3.5 ± 0.4 with them.
For lent memory it read 4.5 ± 0.5 against 5.0 ± 0.4 without it.

So an agent on shared cores does both (68afc67). The slack variant is a few lines: each rank kept a running mean of its
wait in its outbox, and the agent pinned itself to the greatest. It is kept in `experiments/placement/`.

## What it shows

With the same native kernels, in-band is the cheaper and the quicker way to answer at a boundary on one machine: it has
no agent to wake, and polls after the reduction instead of before it. It also stalls the run when a client stalls, and
logs nothing. The target of waiting no longer than in-band at half of its cost was set when in-band added 8 to 10%.
