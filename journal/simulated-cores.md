# Testing the budget on modelled cores

## The problem

Release 8e48277 served 17 to 36% of the standard load where ranks share cores, and every test passed. The simulator's ranks slept through their steps,
so no work ever took a core from another. Tests on real processes can show that, but they depend on the machine, and fail now and then.

## The options

| Option | Why not |
|---|---|
| Feed the controller made-up readings | It tests neither the sensor nor what a gateway makes of the rate |
| Share a core equally between all that are ready | A rank's 50 µs call would take 200 beside three others, and the sensor would count those twice. A kernel lets a short call finish |
| **Take turns in slices of 3 ms, with an agent's work as an interruption** | Chosen |

`tests/simulator/cores.py` has three nodes of one core and four ranks each. A rank runs only while it holds its core. The real sensor reads the model's CPU and
run-queue clocks, and the truth is taken from the time that steps take. The toy's step, ballots, binding, answers, views, commands and regrids each have a cost.

A trial of 35 s takes 3 to 15. `test_budget.py` runs the standard load, five overloads beside modest users, fetches that block and subscriptions, in three layouts.
It also breaks the controller, the charging, the telling apart of users and the holding back of dear work, and each must be noticed.

## What it found in its first hour

| It showed | Cause |
|---|---|
| Dear views added 4.7%, and status said 2.0 | A view was charged only as it ended |
| An 8 ms fetch had 35% of queries refused, and added only 1.9% | The cost was fixed for each boundary, so refusing saved nothing |
| Three gateways' dear views added 8.2% | Each spent the whole background rate |
| A storm of commands added 5.1% | Receipts were scaled by a ratio that lagged |
| Modest users' confirmations took 7 to 16 s beside a storm | The ranks held acked commands that the gateway had already paced |

## What it can't show

It has no caches, no memory bus and no kernel work for traffic, and gateways and stations take no time. Its costs are chosen, not measured. So it shows that the budget
is kept and shared for given costs. Whether the real work is cheap enough is for `python -m bench apart`.
