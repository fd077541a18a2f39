# Pricing an agent's time by experiment

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem

The budget counted what a clock could see, and steps grew by more: 6% near capacity and 11 to 33% during a gather with a
spare core, where nothing was counted at all, and 6 to 14% on many one-core machines. `budget.md` had tried charging an
agent's time at a quarter and in full. Neither is right everywhere. Slack hides some of it on one machine, and on another a
short burst delays every hop of a reduction.

## Options

| Option | Why not, or what it gave |
|---|---|
| A fixed price for each placement | Measured prices ran from 0.2 to 1.0 on shared cores, on one kind of machine and one solver |
| The kernel's run delay for each rank | Not built. It counts other ranks and other programs too, and misses caches and memory |
| Regressing step time on the work that happened | Not built. A slow machine lengthens both. We reckoned that bias at 0.7 on shared cores, and at several times the whole effect on spare ones |
| Varying the allowance over seconds | Not built. Machines drift by as much as the effect at that scale, and we reckoned it 9 times slower to learn |
| A rest in each period with odds of 1 in 4 (0eac2b1) | Worked at a 10% budget. At 5% the price had not moved after 30 s on a noisy machine |
| **A rest in one period of each pair, by lot** | Three times the evidence, and drift cancels. In the model, a price of 4 is found in about 100 steps |

The ranks draw the lots and do the sums, from ballots alone, so every node rests in the same step with no further message
between ranks. Gateways hear of a rest with that step's frame. Holding questions in the agents needed no change to the
tree, but the gateway would have gone on sending into the pile.

A rest delays queries by a step, so trials run only while queries are rationed anyway, or while the price in doubt could
break the budget. A standard load with a spare core never meets one. Bulk data is always on trial, since a gather doesn't
mind. `budget-price.md` has the rule that now turns trials into a price.

## Wrong turns, in the model of `tests/core/test_budget.py`

- A Gaussian prior and outliers cut at 30% of a step held a true price of 20 at 10 for good. The prior now widens when the
  evidence is clearly above it, and the cut follows the scatter.
- Widening it at one standard error, not two, let noise raise the price, which shrank the work, which raised the error.
  Prices of 6 and 11 appeared for true ones of 2 and 3.
- Starting from 0.5 with half a deviation of caution gave spells of 6 to 7%. So the price was made a whole deviation high.
- **With several kinds of work wrong at once it stays blunt.** Each then takes under 1% of a step, which is below what
  a thousand trials resolve. The model ends at 4.0 to 4.6% with true prices of 2 and 3.

## Is the measured price right?

24 virtual machines of 8 cores, each with one node of 4 ranks at 25 ms steps, its agent on their cores, and the gateway
and 400 queries a second on the other four. Trials ran without pause and nothing was rationed. Six machines a row.

| Agent | Its CPU | Price by trials | So queries cost | Queries cost, by turns |
|---|---|---|---|---|
| Stays on a core | 3.4% | 0.61 to 0.97 | 2.6% | 3.8% |
| Roves | 5.9% | 0.31 to 0.49 | 2.3% | 4.1% |

Trials miss 1.2 to 1.8 points here. With a spare core the same load's clients and gateway cost the step 0.9 to 1.4 at half
the rate, and clients go on sending during a rest, so we think that is most of it. It is not shown. The accounts
therefore aim at 72% of the budget.

## What the ranks' own work is charged

The discount for a rank's slack is gone. In Saltmarsh a late rank holds up its neighbours' ghosts at once, and storms had
read 4 to 7%. Lending arrays, staging, and the reductions that checks and own commands add were not counted, and now are.

The first version of this then failed on 32 one-core machines at 115 ms steps: **2 to 11 queries a second** were served,
and commands took up to 9 s. The model had shown nothing of it.

| Cause | Change | Served a second |
|---|---|---|
| Beats, entries and outcomes were charged to queries and frames, which could never repay them | They are upkeep, which comes off the top | |
| Each period paid for the worst hiccup among 128 ranks | Costs that are alike on all ranks are smoothed before the maximum | |
| Waiting commands paid for an empty batch at each step | No batch is begun | 45 to 59 |
| Commands had 3 parts in 13, too little for a refine's reduction | 6 in 16 | See `budget-results.md` |

A checkpoint, or a bare turn, also made the budget take steps for ten times their length, so rests lasted most of a
second. A period now counts as three usual ones at most.

Accounts are settled once in 40 ms. That cut a cold boundary without a frame from 75 to 50 µs
(`python -m experiments.speed.boundary`). At 5 ms steps the step still grew 1.2 points more than was charged: Saltmarsh bound
its arrays and layout at every step, for the one in eight that is kept. `Steering.looking` lets it skip that.
