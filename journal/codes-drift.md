# Ballots for ranks that drift

## The problem

A code with no reduction lets a rank run ahead of its neighbours, which hides the variation in their step times. Any
collective takes some of that back. The library's own ballot was a non-blocking reduction, finished a fixed 4 steps after
it started. I expected that to be free for ranks "a few steps apart". It was not.

`tests/solvers/drifting.py` has ranks in a chain. Each may be `lag` steps ahead of its neighbours, and spins
for a random time each step (gamma, mean 10 ms, deviation 80% of that). The times are the same with and without
steering, so a pair of runs differs by the library's CPU time and the waits that it causes, but not by cache effects. One
client sends 50 requests a second, 5 of them commands. Each rank publishes two copied fields of 256 x 256 cells.

    python -m tests.examples.measure drifting 4 3 --spin --side 256 --steps 800 [--lag 8]

The machine was a busy 32-core AMD EPYC virtual machine, with agents on cores of their own. "Drift" is how many steps the
first rank is ahead of the last, on average. Runs had 300 to 800 steps, and each figure is from 1 to 3 pairs.

## A fixed window

| Case | Drift, bare | Drift, steered | Added to step time |
|---|---|---|---|
| 4 ranks, lag 3 | 3.0 | 1.9 | 4.3 to 4.7% |
| The same, 25 ms steps | 3.0 | 1.8 | 3.3 to 3.9% |
| 4 ranks, lag 8 | 11.8 | 2.4 | 9.6% |
| Lag 3, with the simulation's own commands | 3.0 | 1.6 | 9.8% |

The drift column gave it away: steering squeezed the ranks together. A mean drift of 3 has peaks well above 4. A
non-blocking reduction also moves only when ranks call MPI, so its rounds probably use up part of the window; I did not
measure that apart. None of this waiting was charged to the budget. Own commands are worse, because a batch ends with a
blocking reduction that tells all ranks whether a handler raised. From reading the code, steps of over a second had no
window at all, and so a barrier at every step.

## A window that adapts

Each rank reports, in one more word of the next ballot, how long it was blocked. If the longest wait is over a share of
the budget, the window grows by a quarter and one step. Otherwise it shrinks by 5%. All ranks see the same number, so
they choose the same window.

| Case | Threshold 1/4 of the budget, ballots' waits only | 1/2, with the wait after own commands | Window at the end, for 1/2 |
|---|---|---|---|
| 4 ranks, lag 3 | 0.6% | 0.9 to 1.4% | 12 steps |
| 4 ranks, lag 8 | 1.7% | 0.7 to 1.1% | 21 |
| 8 ranks, lag 3 | Spoilt by load | 2.1% | 13 |
| Own commands | 6.1% | 2.5 to 3.6% | 64, the cap |

I chose the second. Blocked time overstates the cost, since a rank that is ahead would soon have waited for its neighbour
anyway, so half the budget is a safe threshold. The fixed window is in the parent of commit 097d7e8. Measured again after
that commit, under heavier load: 1.4% (0.2 to 3.0) with stock commands, and 2.9% (2.6 to 5.7) with own commands.

## What it costs, and what is left

- Commands apply and frames are kept once a window. With 5 own commands a second the window reaches its cap, about 0.8 s
  here. The 5% comes before latency.
- The window starts short, so the first ballots of a run cost more than the later ones.
- Ranks that drift further than the cap are held back, and may lose more than 5%.
- Waits after commands have since stopped lengthening the window: see [short-steps](short-steps.md).
- Own commands have since become as cheap as stock ones, except under MPI: see `commands-fates.md` and `commands-long-votes.md`.
