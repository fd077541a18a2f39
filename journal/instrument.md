# Measuring service and added time in one phase

## The problem

At 8e48277 the benchmark's turns said that 99.7% of the load was served, on a run that served 21% when it was steered
steadily. They sent for under a third of the time, sent no refines, and let the budget earn in bare turns. Their interval
was 2 to 8 points, so a 5% limit could be neither shown nor refuted.

## What it is now

- Turns last about 0.2 s and at least four steps, and are one step longer at random. All ranks work them out from a seed.
- Rank 0 tells the load of each switch. The load's clock and the budget's (`stop_clock`) stand still in bare turns, so the
  steered steps, joined end to end, are one run under the whole load and the real budget. Served, waits, acks and added time all come from it.
- No step is dropped. The first bare step after a steered turn is charged to that turn, since the last answers leave in it.
- Each rank times its stencils, less its waits for the core. The slowest core's excess over the mean core's CPU time is
  the host's noise, and is taken out. The figure without that is printed as `plain`.

## Options

| Option | Why not |
|---|---|
| Keep turns by the wall clock, and shorten them | It needs no link to the load. But ranks must agree on each switch, which is an extra reduction: an estimated 1.2 points of bias at four steps a turn over sockets |
| Pairs of turns in a random order, as in the prototype | Two bare turns can follow each other, and the gateway then sees twice the silence. Strict alternation with random lengths avoids keeping time with regrids just as well |
| Regress each step on its own turn and the last one's | The steps at a switch add nothing to the sum of those two slopes, so it is the same as dropping them. Work that bunched at a turn's first boundary would escape. Charging them costs about a tenth more noise |
| Long steady blocks, with the stencil's time as a covariate | Nothing is distorted, but harm to the caches drifts with the host, and would be taken out with the noise |
| Put it in Saltmarsh | Earlier releases couldn't be timed. `bench/solver.py` changes it from outside |

## Checks

Desk at 25 ms steps, 30 s each, on a quiet host.

| Case | Planted, % | Read | Plain |
|---|---|---|---|
| Lockstep | 1.99 | 2.0 ± 0.3 | 2.0 ± 0.3 |
| Ordinary | 2.4 | 3.0 ± 0.8 | 3.0 ± 1.2 |
| Lockstep, four ranks, 16 s, busy host | 0 | 0.1 ± 0.4 | 0.1 ± 0.4 |

With the old budget it then read 3.4 ± 0.8 for the ordinary case, 5.6 ± 0.7 in lockstep and 5.0 ± 0.6 tuned, where the status said 1.9, 2.5 and 2.4.

## Wrong guesses, and what it misses

- **A planted 2% read 1.0 ± 0.3,** three times. I suspected the arithmetic, the spin and the load's polling. The instrument was right: the
  benchmark counted ranks to a core after it had confined itself to two cores, and so planted half.
- **Taking out the imbalance gains less than I hoped:** ± 1.2 to ± 0.8 at best. With four ranks a core it gains nothing, and
  the plain figure is sometimes the sharper. Apart needs 80 s for ± 2. A host that withholds a third of a core gave ± 3.1 on Desk.
- **On one machine it also counts the gateways and the load,** which take memory bandwidth from the ranks only in steered turns. With four Aparts at once on a host that was
  short of cores, it read 35% where the sensor said 22.
- Memory stays as it is in bare turns, so what shared pages and lending cost a tuned solver is in both. `--whole-runs` has that, and is far noisier.
- A raised `--budget` can change the lane. At 0.3 an ordinary run copies a frame at every step, which spoilt one comparison. 0.2 didn't.
