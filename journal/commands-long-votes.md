# How short a drifting solver's waits can be

With no reduction and uneven steps, commands waited 15 s and more. `python -m experiments.speed.confirm_drift` has four
uncoupled ranks whose steps take 30 to 300 ms. Three seeds each:

| Commands | Median wait, s | Worst | Added to the step |
|---|---|---|---|
| The simulation's own, at c5bbe94 | 18 to 19 | 29 to 31 | 5.1 to 6.8% |
| The same, with fates shared in the background, which MPI lacks (`commands-fates.md`) | 6 to 11 | 12 to 21 | 0.3 to 1.5% |
| Stock, before and after | 6 to 11 | 12 to 21 | 0.3 to 1.5% |
| Either, with no `start_minimum`, before and after | 11 | 19 | **5.0 to 6.7%** |

What is left is the price of drift. If the first rank may be W steps ahead, it must know the decision W steps before the
last one applies it. Here a command waits about 2.3 W steps, and the step grows by about 19% / W.

| Tried | Result |
|---|---|
| Several votes in flight, in a model (`python -m experiments.speed.overlapping_votes`) | A fifth off the median and a quarter off the p99, at the same cost. Rungs, forks and accounts all assume one vote at a time. Not built |
| A fixed window of 16 steps | Worst 9 to 10 s, for 1.2 to 1.7%. But with nearly even steps the median rose from 1.5 s to 8 |
| A window that moves in proportion to the time blocked, at three gains | The gentlest: worst 12 to 17 s, for 1.3 to 1.7%. With nearly even steps it cost 2.2%, against 0.4% |

That cost is not charged to any account, so a shorter window would come out of the budget's slack. The rule was kept.
