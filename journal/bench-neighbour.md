# A load slows a run that it never touches

## The problem

Floods with a spare core added more than the budget charged, by up to 4 points, and we didn't know why. Timers inside the
ranks put all of the excess in the stencil itself, and none in Livesteer's calls. So we blamed the agent for reading the
ranks' cache lines. Yet batching, which cut the agent's CPU time from 25.5 to 14.5% of a core, gained nothing.

## The experiment

`python -m experiments.speed.neighbour` runs a bare Saltmarsh on some cores. On six others, a separate run is loaded by
turns. The two share no memory and no message. Twelve virtual machines of 8 cores, 24 turns each, with the budget lifted;
added step time in percent, with 95% intervals:

| Load | As the machines come | With idle cores kept awake (`--awake`) |
|---|---|---|
| **2,000 queries a second, to the other run** | **1.6 ± 0.6** | **0.2 ± 0.6** |
| 200 a second, to the run itself (3 ranks, 17 ms steps) | 2.4 ± 0.7 | 2.4 ± 0.7 |
| 2,000 a second, to the run itself | 3.3 ± 0.6 | 2.5 ± 0.8 |
| The same, in batches every 10 ms | 3.8 ± 0.9 | 2.5 ± 0.6 |

On a 32-core one with other work on it, the untouched run lost 6.1 ± 3.0% to 2,500 queries a second, and 2.3 ± 2.4% awake.

**So reading frames costs the ranks nothing that we can measure.** Ten times the queries add about a point, and add as much
to a stranger. The cost comes with cores that halt and wake. We think that the host then runs them beside a rank, on the
other thread of its core, but a guest can't see that. An earlier control with arithmetic loops had found nothing, because
loops never halt (`speed-overhead.md`).

## What follows

- The clients are among those that wake, and they are not steering. A flood's figure from one machine is therefore too high
  by whatever its generators cause, and no budget can ration them.
- Published figures stay as the machines come, since gateways and agents wake too, and users may run on such machines.
  `bench turns --awake` says how much of a figure is of this kind.
- The guess of 0.1 for a spare agent's price stays. It is about twice the measured 0.045 without batching, and about right
  with it.
