# Keeping the price from dipping

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem

On shared cores, trials sometimes put the price at 0.13 where 0.3 to 0.5 is true, and steps grew by over 5% (`quiet-steps.md`).

We logged every period of such runs. Periods of 60 to 80 ms scatter by 3.4 ms, and a rationed trial's signal is 1 to 2 ms. But a pause, such as
a checkpoint or a bare turn, counted as 43 ms. A few of those in rests outweighed all other trials, and a prior about 0 did the rest.
Nothing that a ballot carries explains much of the ordinary scatter: commands and batches correlate with it at 0.1 to 0.3.

`python -m experiments.prices` replays a bare run's steps under the real budget, with work at a known price. It showed two more faults.
The prior held a true price of 4 near 2.7. And a low price that stopped being true was never tried again.

## The rule

- A pause, which is a period over four times the usual, is cut at three times the mean scatter. Other outliers get half a period more.
- Noise is summed over whole trials.
- The price falls below the guess only as far as √(measured² + 4 errors²), and rises above it on a prior about the guess.
- Trials become rare at half the doubt that they did. While only a low price keeps queries within the budget, one period in 64 starts one.
- The last 16 trials replace the rest when they clearly show a rise.

Runs of 60 s, on 200 seeds and a log that we did not tune to. Each cell is the percentage of 5 s windows over the 5%, and of work served.
"After" cut every outlier as a pause; [a later section](#a-cost-that-comes-in-stalls) has what changed.
Every window includes a point that nothing measures. Guesses are 0.5 on shared cores and 1 with a spare one, where 1 is a tenth of the agent's time.

| True price | Told the truth | Before | After |
|---|---|---|---|
| Shared, 0.5 | 0, 21 | 0.7, 18 | 0.2, 18 |
| The same, with a pause every 3 s | 0, 25 | 10.5, 26 | 0.7, 20 |
| The same, with thrice the scatter and no pauses | 0, 21 | 5.5, 22 | 0, 17 |
| Shared, 0.3 | 0, 52 | 0.8, 28 | 0, 29 |
| Shared, 1 | 8, 10 | 41, 14 | 20, 11 |
| Spare, 0.2 | 0, 98 | 0, 90 | 0, 88 |
| Spare, 0.6 | 0, 80 | 0.3, 58 | 0.2, 68 |
| Spare, 1.5 | 0, 29 | 9, 29 | 9, 28 |
| Spare, 4 | 0.1, 7 | 59, 17 | 21, 13 |
| Spare, 3 for both queries and gathers | 3, 3 | 89, 7 | 27, 5 |
| Over 300 s, 100 seeds: shared, 0.3 | | 0.6, 28 | 0, 40 |
| Over 300 s: spare, 4 | | 39, 12 | 4.5, 7 |
| Over 300 s: shared, 0.15 and then 0.6 | | 39, 63 | 15, 55 |

**A guess that is far too low still passes the 5% for 10 to 20 s, and a fourfold rise in a low price for about 45 s.** A price can also still be twice too high
after a minute: on shared cores the worst twentieth of runs serve 11%, against 13 before.

## Options that lost

All are in `experiments/price_rules.py`.

| Option | What it gave |
|---|---|
| The old rule with the tighter cut | 2.4% of windows over with pauses, but 87% with two prices wrong |
| The new rule with the old cut | As safe, and served 25 and 65 where the real one serves 29 and 68 |
| Three errors added, as a bound that holds at every look | Hardly a window over when the guess is high enough, but served 19 and 46 |
| A prior about the guess, plus one error | Served 17 for 20 when the guess is right |
| No caution above the guess | 49% over with two prices wrong |
| Trials as rare as before | Served 21 and 64, with about half the rests |
| Weighting trials by their work | No gain. In the tests' model, the first few trials then held a true price of 20 at about 14 |
| No watch on a low price, or no replacing of old trials | 48 and 45% over when it rises: nearly all of the second half |

Replacing old trials at first let a chance run, with very little work, name a price of over ten times the truth. It now needs enough work.

## A cost that comes in stalls

The replay's cost was smooth, but a displaced rank may lose much time rarely. Cutting every outlier tightly (`tight`) hid such a cost. In the tests'
model, with stalls of 0.8 of a step, a flood then added 6.6 to 6.9%. The old cut (`loose`) finds it, but lets pauses drown a cheap price. So only pauses are cut tightly.

`python -m experiments.prices steps --rules old tight loose real --seeds 500 700`, on another log, with cells as above:

| True price | Old rule | Tight | Loose | Only pauses tight |
|---|---|---|---|---|
| Shared, 0.5, a flood in stalls of 40 ms | 14, 3.1 | 19, 3.2 | 10, 2.6 | 10, 2.6 |
| Shared, 0.5, with pauses | 10, 26 | 0.2, 19 | 0, 19 | 0, 18 |
| Shared, 0.3 | 2.4, 29 | 0, 21 | 0, 19 | 0, 19 |
| Shared, 1 | 44, 14 | 24, 11 | 30, 12 | 30, 12 |
| Spare, 0.6, with pauses | 4.4, 61 | 0.1, 65 | 0, 45 | 0.2, 62 |
| Spare, 4 | 78, 19 | 30, 14 | 34, 14 | 34, 14 |

**No rule finds a cost that comes only in stalls of two periods or more.** In a model, stalls of two periods added 6 to 7% under the old rule and this one.
Stalls of four added 16 to 20% under the old, and 25% under this. No real run is known to pay in that way.

## Real runs

`bench turns` on one node, with ten turns, old and new in turn. The machine was busy, and the gateway, the station and the clients shared one core.
Added time was good to only 2 to 5 points on shared cores, and 5 to 21 with a spare one, so it shows nothing. The runs came before the fix just above.

| | Before | After |
|---|---|---|
| Shared cores, 400 a second: the lowest price in the run | 0.44, 0.35, **0.10**, 0.37 | 0.50, 0.50, 0.50, 0.50 |
| The highest | 0.81, 0.68, 0.76, 0.77 | 0.92, 0.87, 1.19, 1.12 |
| Served a second | 66, 88, 233, 74 | 70, 71, 79, 77 |
| Added, % | 1.7, 2.0, 5.7, 4.6 | 4.0, 0.6, 4.0, 5.8 |
| A spare core, 2,500 a second: served | 1,155, 684, 944 | 926, 1,034, 899 |
| A spare core, gathers, six turns, with that fix: MB/s | 100, 63, 52 | 54, 56, 59 |

Later, on the whole quiet machine, with the final rule and in turn:

| | Before (700f844) | After |
|---|---|---|
| Desk, 4,000 a second, 12 turns: served; last price | 3,473; 0.06 | 2,952; 0.10 |
| The same, 40 turns | 2,254; 0.18 | 3,625; 0.10, with 0.4% stale |
| Added in those 40 turns, % | 2.4 ± 1.8 | 2.2 ± 1.5 |
| 3 GB gathers back to back for 30 s, 210 ms steps: GB/s | 2.7, 1.6 | **1.4, 1.1** |

So the old price wandered both ways, and the new one stays near its guess. **Middling gathers pay for that.** Both rules begin at 0.7 GB/s, and the old one sped up
on fewer trials. Added time there was good to only 8 to 21 points, so we can't say whether it was right to.

In the short and noisy runs of the first table the new rule hardly leaves its guess, so **only the replay shows it finding a cheap price**.

About a third as much work leaks into a rest as is done in other periods, when nothing is rationed. A rest lasts one mean period, so we think that it
often ends early. Closing that leak could give up to four times the evidence. It was not tried.
