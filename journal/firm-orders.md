# Alarms and tracks are never thinned

Orders that proved too dear left steps out. At 5 ms steps, a forecaster's two alarms missed 1,890 of about 5,400 steps, and two tracks 3,560. One missed step makes a track incomplete for good, so a thinned one went on costing all that the budget allowed, for a map that nobody could report. That was [bug 757](bugs/bug-757-orders-are-thinned.md).

| Option | Why not |
|---|---|
| Refuse more when they are ordered | The guess for one alarm was 38 µs, and it took 130. A solver's fetch, a meeting or steps that grow shorter can make any guess wrong by far more |
| Thin alarms last | An alarm that tests most steps looks as if it works |
| Run them whatever they cost | That breaks the 5% for as long as they last |
| Have a gateway log a `forget` | It needs a gateway, and a resume would repeat it though the cause had gone |
| The ranks stop them | Chosen. Only this was built |

**What yields.** Requests go down to their floor, and fresh frames are given up. Then records leave steps out, and then the requests' floor shrinks to a twentieth of the budget. With a fixed floor, any watcher's flood could have ended somebody's alarm.
A stop needs an overrun that has lasted for at least 4 s and 20 steps, and that both the last period and the recent mean show.

**Which is stopped.** Each rank times each alarm and each group of tracks, and the ranks meet once to compare. Alarms take the room first, and then the oldest tracks. One that doesn't fit takes none. Stopping the newest first would have ended every cheap order on the way to an old, dear one. So an alarm that can't fit even alone is stopped while a cheaper track goes on.

**A stopped track raises `Incomplete`.** It is exact up to its step, but whoever asks for the peak means the peak so far.

## Wrong guesses

- That no client can cause upkeep ([bug 1072](bugs/bug-1072-a-series-stops-alarms.md)), and that the charge for a meeting was true ([1075](bugs/bug-1075-lone-alarm-on-a-nested-mesh-is-stopped.md)). Thinning had hidden such errors, and a stop makes each one final.
- That a verdict could wait for a step ([1073](bugs/bug-1073-forgetting-a-track-stops-an-alarm.md)), and that guesses could divide a shared cost ([1074](bugs/bug-1074-dear-track-stops-a-cheap-one.md)).
- That the queries would follow a smaller aim. Under 0.67% they could never owe enough for a cut, and took 3.3% where 0.3 was left.
- A 17x17 track of a still mesh took 10.9% of a 30 ms step, since any order made the ranks audit every changing mesh. Only views need that, and it now takes 1.3%.

## Short steps

These are single runs with three ranks and 2 ms steps, on a busy machine, before the margin was widened. "Added" is from pairs of steered and bare turns.

| A gauge | Added, % | Status, % |
|---|---|---|
| None | 2.8 ± 0.6 | 1.5 |
| Every 1,000 steps | 2.9 ± 0.5 | 1.8 |
| Every 4 | 5.7 ± 0.6 | 4.0 |
| Every step | 6.3 ± 0.6 | 4.9 |

So about 30 µs of each step is unseen, with or without an order, and orders now leave that much.

## What it costs

Two alarms, a track and a gauge took 600 µs of each 20 ms step, with upkeep, against 505 before (four pairs of runs, side by side on a busy machine). That includes the other changes to the sensor that were made with this one. Fixed costs of that size are why a few small orders may not fit steps of 10 ms.

The standard load of 400 queries a second was sent to one node of 12 ranks on three cores, with steps of 80 to 100 ms. Each figure is the percentage served in one run on a busy machine, and "after" has the day's other changes to the budget too.

| Beside it | Before | After |
|---|---|---|
| No order | 79, 92 | 100, 85 |
| Three tracks, two alarms and a gauge, which took 1.4% | 39, 28 | 34, 28 |

No order missed a step in any of them, so the new rule had nothing to do, and the noise hides any smaller cost. But in both versions, orders of 1.4% cost the queries well over half of their answers.
With the machine far busier, the same four read 48, 50, 36 and 26.

## A test that keeps its larger budget

Five files of tests had been given a budget of 100% for their orders, and four are back at the default. Under stress, one small record's two trials there gave from 74 to 392 µs, with room for about 700. So a view that is near the limit is now tried up to five times.

`tests/views/cells/test_on_a_cluster.py` can't be. Its solver declares a new mesh at every 30 ms step, which is 3% of upkeep, and a track of that mesh takes 5.5% more. So a refusal or a stop is the right answer there, and both were seen.

## Whether a lone alarm is stopped needlessly

One alarm on a probe, which is the cheapest, ran on three ranks for ten pairs of steered and bare turns. These are single runs.

| Steps, ms | Budget, % | Added, % | Status, % |
|---|---|---|---|
| 2, with no alarm | 30 | 2.8 ± 0.6 | 1.7 |
| 2 | 30 | 8.3 ± 1.8 | 5.8 |
| 2 | 5 | 6.4 ± 0.8 | 5.0 |
| 2, at cdf9a99a | 5 | 7.2 ± 0.8 | 5.2 |
| 3 | 5 | 5.9 ± 1.0 | 4.1 |
| 5 | 5 | 5.9 ± 0.6 | 4.5 |
| 10, on a small region's maximum | 5 | 4.1 ± 0.2 | 3.3 |

So at 2 ms it truly doesn't fit, and only a cheaper turn would let it. None of these was stopped within its 13 s. Up to about 5 ms the fault is rather that an alarm goes on at nearly 6%, which is [bug 942](bugs/bug-942-one-gauge-overruns-short-steps.md).

Orders of 1.4% cost half of the answers because queries have about 3.2 points, of which [about 1.4 are fixed](bugs/bug-941-more-load-gets-fewer-answers.md). [Bug 1033](bugs/bug-1033-loads-that-cost-more-than-the-budget.md) has what was tried.
