# With no spare core, in-band wins

This describes commit 61162b4 or earlier. Much of that design was replaced: see [boundary-lane](boundary-lane.md).

An agent on its ranks' cores may use a few percent of one core, since a step waits for whichever rank it displaced.
We tried three ways to serve more, at the Desk size and 21 to 28 ms steps, on an otherwise idle 32-core machine:
`python -m experiments.speed.trade placement=shared`, with `twin=1` for step time. Each figure is one 3 s run at a2f3628.
"Served" counts only whole, fresh answers.

| Way | Served of 400/s | p99 | Added | Served of 1,600/s | p99 | Added |
|---|---|---|---|---|---|---|
| Budgeted agent, as built | 92 | refusals | 2.3% | 95 | refusals | 4.5% |
| In the ranks' slack: `SCHED_IDLE`, uncharged (`variant=slack`) | all | 10 ms | 10.7% | all | 20 ms | 16.9% |
| Queries released only with a new frame (`variant=aligned`) | 16 | refusals | 4.8% | 93 | refusals | 4.9% |
| An agent for each rank; and aligned too | | | | 178; 153 | refusals | not timed |
| In-band | all | 46 ms | 7.4% | all | 135 ms | 23.3% |

An agent for each rank stands in for a thread on each core; Python threads would share one lock. We did not build
evaluation inside the ranks' own wait, which a blocking reduction gives no place for.

We guessed that idle priority would be nearly free, since these ranks block in their reductions. It is quick, but breaks
the 5%, and under a spinning MPI there would be no idle time. Aligning gained nothing. So the budgeted agent stays.

A profile then showed that in-band's sending thread shared rank 0's core, and took a third of that process's samples.
It now runs on the server's cores. The budget has also begun to count agents' upkeep. At b303a98:

| | Asked | Served | Added, by round |
|---|---|---|---|
| Livesteer | 100/s; 400/s | 50; 30 | 3.1, 4.0 at 400/s |
| In-band | 400/s | all, before the change | 5.9, 7.2 |
| In-band | 800/s | not measured | 9.1, 11.9 |

Extrapolating, in-band serves about 200 a second within 5%, several times what we do. **Give the agent a core.**
