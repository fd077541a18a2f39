# Review of the one account, and of the tests that changed with it

A model that wrote none of the changes read those since 05b33ddc, apart from the console's and the what-ifs'.

## Changed tests

| Test | As strict? | What was done |
|---|---|---|
| A cut stops near the rate that fits | No. It allows twice the debt, from 1.21 times the load and not 1.15 | The old limit is back. It passes at 3 times, and is an expected failure at 1.15 and 1.25 |
| A lasting swell may not use the margin | No. It allows 4.9% as a later mean, not 4.59% after a minute | The old limit is back as an expected failure, beside a case that holds that period to 5% |
| A load's partial first period | It was deleted, but what it checked still holds | It is back, with the six periods that its loop took at 05b33ddc |
| The made-up run says when it is flooded | Yes. It uses the gateways' rule. Five cases need that, since only a flood is now held to 90% | |
| `same_cells`, deleted with its function | Nearly. Its successor is tested cell by cell, but not on arrays of mixed order or unequal shape | |
| The sensor's, the simulator's cores, the planted fault, bug 69's count, the saved track, and the fault stages | Yes | |
| Abacus traces a step before its own reduction, not after | Yes. The line has the same step and index, and `end_step` has returned by then | |
| A branch's log is no older than its checkpoint | Yes. Only the function that it patches has moved | |
| The generated programs reach all rare code | Yes. Two new methods are left out, and a test of their own reaches them | |

The new tests of a slow node were eased before and after they landed. One no longer checks the acks of its first 20 s, where three waited 90 ms on one seed. No older test lost a check by that.

## Loads that pass 5%

These are single runs of the simulator with two ranks on their own cores, seed 0. Each figure is what steering added, in percent.

| Load | 05b33ddc | The one account | Now |
|---|---|---|---|
| Half as many queries again, 0.46 s steps | 5.3 for 20 s | 5.6 for all 180 s | 5.6 for 60 s, then 4.7 |
| The same, 1 s steps | 5.4 for 40 s | 5.6 for all 360 s | 5.6 for 120 s, then 4.7 |
| A new load that costs 6.5, 1 s steps | 5.0 for 40 s | 6.5 for all 360 s | 6.5 for 40 s, 5.4 for 40 s, then 4.5 |
| Three times the queries, 0.46 s steps | 4.9 for 20 s | 7.2 for 20 s, then 4.5 | Not run |
| Floods of queries and commands, 0.1 s steps | 6.8 for 10 s, then 4.5 | 7.6 for 10 s, then 4.5 | Not run |
| The same beside 3.6 points of upkeep, 25 ms steps | 7.3 for 10 s, then 4.8 | Not run | 7.7 for 10 s, then 5.5 for the other 20 s |
| A storm of commands, and queries with 12 ms of fixed cost, 0.25 s steps | 4.6 | 6.3 for good | Still over 5 |
| Queries with 60 ms of fixed cost, 0.5 s steps | 6.2, serving a tenth | 6.6, serving all | Not run |
| Queries with 100 ms of fixed cost, 1.2 s steps | 8.5, serving 15% | 8.9, serving all | Not run |

A steady load's credit was the budget of 128 steps, and any load under 1.6 times its share came to count as steady. That credit is meant for spells of seconds, so a load now loses it after 20 s over its share.
`tests/simulator/test_long_steps.py` failed without that. It has not been run on real machines, where a load that lasts over its share is now held back sooner.

The storm is an expected failure in the same file. Commands now take two thirds, and only two steps may share a boundary where four did. Four made replies stale in real runs, so that was left.

With 2.5 to 3.5 ms of upkeep at each ballot, the simulator's runs added 5.1 to 7.2% while the status said 2.0 to 4.5. Both versions did so alike. The sensor takes a quick call of over 1 ms for a lost core, and counts 50 µs (`sums_add_quick`). With 0.9 ms the status was true. No real run is known to have such upkeep.

## Refusals under the budget

`bench.boxes --across 30 --ghosts 2 --step-s 0.033` had once served 63% at a status of 3.6. We ran each version twice, in turns, on eight reserved cores of a busy host.

| Version | Served, and the last status |
|---|---|
| 05b33ddc | 75% at 3.7, and 71% at 4.2 |
| The one account, with the limit above | 100% at 5.1 from frames, and 83% at 4.8 |

So the older rule does it too. The bench gives the share served over 15 s, but the status only at the end, so the two need not be of the same time.
