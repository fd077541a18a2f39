# Where and when an agent runs, if it has no core

## The problem

With every core in use, the first boundary lane added 5.8 ± 1.3% to a 21 ms step on a slow host, though it was charged
4.2. About half of the charge was the agent's: it wakes two or three times a step for batches, and once to send the
answers.

## First round: guessing from totals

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

So an agent on shared cores did both (68afc67). The slack variant is a few lines: each rank kept a running mean of its
wait in its outbox, and the agent pinned itself to the greatest. It is kept in `experiments/placement/`.

## Second round: tracing every rank

On the full Desk that design added 5.8 ± 1.1% in the ordinary case, and 8 to 12% with lent memory on shared cores, where
it charged itself 2.4. So we stopped comparing totals, and recorded for every rank and step when it left the reduction,
finished its halo exchange and its stencil, and how long it was off its core. We also recorded each call in the agent.

**The 10% was a bug.** MPI leaves an idle thread in each rank that may run on any core. The survey counted its cores as
the rank's, found one left over, and gave the agent the price and the freedom of a spare core. It now counts only busy threads.

**The slack variant had been right, and incomplete.** The trace showed two separate harms. An agent that runs in the
first millisecond holds up a rank in the halo exchange, and so its neighbours. One that runs later matters only if it
is on the slowest rank's core. The first round had mended one at a time, and either harm was enough to hide the gain.

| Change, by itself; 12 or 16 ranks, 22 ms steps | Gain |
|---|---|
| Running on a core that has slack left in this step | The slowest rank lost 0.01 ms a step in its stencil, not 0.22 |
| Waiting 1 ms after the ring | The halo exchange ended 0.42 ms sooner |
| `SCHED_BATCH`, once both were in | Nothing. Removed |
| The rank sets a timer, and no longer wakes the agent itself | The exchange ended 0.16 to 0.2 ms sooner still, and the agent's time fell by 8% |
| A frame at every other step, unless queries wait for one | About 0.7 points. **Dropped:** replies were older, and four tests of freshness and recovery failed. A frame after a regrid costs twice the others and can't be skipped. It is `experiments/placement/every_other_frame.patch` |

The timer is a `timerfd` that each rank passes to its agent. A node's slowest rank had taken 620 µs over its boundary,
against 370 to 480 for the others. We looked for a way to do without passing descriptors. A process can't set a timer for
another, and an agent that polls at the expected boundary is late whenever a regrid changes the step's length.

The price follows the placement: 0.15 of the agent's time, and all that the step had to wait once a node's slack was used up.

## Handing queries over

With the slack in use, lent memory on shared cores still added 5.3 to 7.3% at 23 ms steps, and was charged 3.9. The ordinary case
added 3.7 on the same host. Of 1.13 ms a step, 0.55 was the frame, since the halo exchange waits for whichever
rank was slowest over it. Another 0.35 to 0.44 was the agent, on a node whose four ranks all had little slack.

| Design | Served | p99, ms | Direct, % |
|---|---|---|---|
| Frames charged 1.5 times their CPU time, and the agent's price 0.2 | 89% | 298, of those served | 5.6 ± 1.0 |
| The agent asks its ranks to answer, when it is busy and steps are under 50 ms | 100% | 40 | 3.7 ± 0.7 |
| The in-band peer, beside the second | 100% | 59 | 4.9 ± 0.8 |

We had expected honest prices to be enough, since a grant that runs short keeps fewer frames. But that saved little, so
it refused queries instead. (Turns refill the savings, so the first row's added time is that of a run that is hardly
refusing.) The second design gives up a median of 4 ms for one of 18, and keeps the 5%. The agent decides, because only it knows
whether its time is going on gathers or a simulation's own views, which the ranks can't take over.

On machines of one core, with 700 ms steps, lent frames took 1.7% and only 18% of the load was served. So the agent also hands over when frames are dear and the savings
are nearly gone. That gave 30%, in one run.

## What it shows

With the same native kernels, in-band has no agent to wake, and polls after the reduction instead of before it. It also
stalls the run when a client stalls, and logs nothing. The target of waiting no longer than in-band at half of its cost
was set when in-band added 8 to 10%. It now adds about 5, and the ordinary case about 3.

## Solvers with no reduction are charged far too much

They give no reading of slack, so their agent is charged about all of its time. `examples/stencil.py` on 16 ranks, at 33 ms steps, is served 13% of the standard load.
With the income lifted it is served all of it, and is charged 13.9%, of which 8.6 is the agent. But its step grew by only 3.0 ± 2.6%. Counting slack over four steps took the
agent's charge from 6.5 to 6.0. Reading in place served 58% with the income lifted.

We left the price alone. At 0.17 ms steps the same example is charged 4.3% and adds 8.3 ± 2.5, so the error changes sign with the step's length. And one noisy reading of
a solver that waits on memory says little about one whose ranks keep in lockstep. What is lacking is a reading of how long ranks wait for their neighbours.
