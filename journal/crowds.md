# A crowd beside a runaway

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem

A caller that had had a quarter as much as a runaway counted as modest, and could wait 2 s. Every member of a large crowd did, so a
crowd that flooded beside a runaway stood at that wait. [A cure that followed refusals](runaway.md#a-shorter-limit-for-crowds-which-lost)
starved clients that were truly modest.

## The design

The gateway keeps each caller's demand, served or not, fading over 2 s. Ten times a second it divides the supply among those demands,
max-min fairly. In a flood a caller under that share is queued, if it has also had far less than the flood's callers. A runaway counts
only up to the share, so it can't lower it for others, even as a new caller. A crowd lowers it beneath its members.

| Beside a runaway, in the model; the worst of three seeds | Before | After |
|---|---|---|
| 400 or 4,000 clients at 1.3 or 3 times the CPUs' capacity: median; p99; longest, s | 2.0; 2.1; 2.1 | 0.03; 0.28; 0.60 |
| The same on shared cores | 1.8; 1.9; 2.0 | 0.14; 0.20; 0.44 |
| 40 clients at 3 times either: the longest wait, s | 2.4 | 0.59 |
| Any of these crowds at 0.9 times: refused | none | none |

`python -m experiments.modest_crowds` prints these. With no runaway its figures are unchanged. The real tests that caught the earlier cure,
`test_a_runaway_client_starves_nobody` and the one on refusals, passed 124 runs of 124, with seven at once on five cores.

## What failed

| Tried | Result |
|---|---|
| A supply with only the credit that is left (64c79ad) | A burst of 39 spent the credit, was counted against a supply without it, and 10 were cut. Spent credit now fades as demand does |
| Demand that fades from a query's arrival (16a5fd0) | With 30% of the income going on waking, a crowd at 0.9 of it stayed under the share, at a p99 of 2.6 s. It is 0.5 s when waiting counts |
| Comparing a caller with the flood by demand, not use (78ce599) | 39 clients over the supply stayed modest beside a runaway that got nothing. Where a gateway gets a third of the income, their p99 was 2.7 s against 0.5 |
| Counting no new caller once 16,384 are known (64c79ad) | 5,000 callers a second that asked once each all seemed modest, and waited up to 4.8 s. Keeping only the 8,192 largest demands makes it 0.35 |

## What it costs

39 clients that together ask for more than the income over a few seconds are a crowd too. Some of their queries are now refused, where
they used to wait. In turn, on five cores of a busy machine, where their load was about the whole income:

```
python -m bench turns --nodes 1 --ranks-per-node 1 --work 5.6 --patches 975 --placement shared --turn 4 --settle 0.01 --turns 2 \
    --lead-in 1 --rate 200 --overload-rate 4000 --load runaway --load tenfold --seed 821
```

| Seeds 821, 822, 823 | Before | After |
|---|---|---|
| The price of a query, which sets the income | 0.92, 0.88, 1.38 | 1.01, 1.26, 1.14 |
| The 39's queries served, whole and fresh | 100, 99, 91% | 91, 95, 92% |
| Their p99, ms | 175, 176, 1,086 | 235, 315, 326 |
| Served a second in a tenfold flood | 276, 236, 65 | 166, 245, 115 |

Two traced runs lost 0.2 and 0.6%, each time when the 39 had asked for 1.4 to 1.6 times the income. In the model, a crowd with mixed
costs and no runaway had a p99 of up to 0.36 s in its first seconds on shared cores, against 0.33; for 400 clients at ten times it was
0.32 against 0.20.

The share doesn't replace the rule that notices a flood, nor its exception for second tries. Demand takes 3 s to pass the supply at 1.3
times the capacity, where a growing backlog shows in a fraction of a second.
