# What a runaway took from the others

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem

On shared cores, 39 clients got 58 to 100 of the 100 queries a second that they asked beside a runaway. We traced each query's
estimate, its cost and the credit.

| Cause | How it showed | Change |
|---|---|---|
| A stuck step is charged nothing, and the gateway then forgot the income. A bare turn looks like that, and so does a long checkpoint | The runaway had 30 ms in flight and 300 queued as steps went on. The debt stopped everybody for 2 s | A stuck step has full credit, at the last income |
| Costs were learned by view. The runaway's windows of a derived field cost 1.9 ms, and the others' 0.47 | The others' queries were estimated at up to five times their cost, and refused for it | Each derived field is learned apart |
| Nobody counted as modest until a query had been refused on arrival | The first cut, and the next arrivals, were judged by the runaway's debt | The queue's callers set that mark when shedding begins |
| A modest caller could wait only 0.4 s while others were being refused, where it may wait 2 s in a calm | On two crowded cores, a burst of 39 probes beside a runaway had refusals in 2 runs of 48. They cost more than the credit, or a lost core made the capacity look tiny | It may wait 2 s either way. This came after the figures below |
| A runaway's debt was forgiven to others, but not the cost that it had in flight | With its first, untimed queries out, the same probes had refusals in 4 runs of 128 | Both are forgiven. This too came later |

## Before and after

The gateway and client of 8367375 and with these changes ran in turn, beside the same ranks, with nothing left out of a turn.

```
python -m bench turns --nodes 1 --work 5.6 --patches 1950 --placement shared --turn 4 --settle 0.01 --turns 2 \
    --lead-in 1 --rate 200 --overload-rate 4000 --load runaway --load tenfold --seed 71
```

| Seeds 71, 72, 73 | Before | After |
|---|---|---|
| The others' queries served, whole and fresh | 99, 100, 75% | 100, 99, 97% |
| Their p99, ms | 242, 164, 307 | 279, 197, 411 |
| The p99 of refusals in a tenfold flood, ms | 594, 3.7, 0.9 | 1.7, 6.3, 2.2 |

On seed 2, which was traced and tuned on, it went from 56 to 82%, and the p99 from 2.5 to 0.8 s. Steps differed by up to a
third between runs, and so did the price of a query. The 594 ms was in a run whose price had fallen to a quarter of the others'.

## What is left

After its first 0.2 s the runaway got nothing in the traces. The 39 cost about 22 ms a second, and on a busy machine queries earned 12 to 20. With
no runaway, 40 such clients got 93% in one run. A runaway that starts can still take half of the saved credit.

Queries that are cut when a flood is recognised are still refused up to 0.2 s late, since until then it looks like a burst.

## A shorter limit for crowds, which lost

A crowd that flooded beside a runaway stood at a wait of 2 s. eee1c49 and f3b856a cut that to 0.2 s, by going back to the short limit once
a modest caller had been refused. But its own refusals renewed it, and it could begin with no crowd at all, probably when a runaway
came back as a new caller. The 39 probes were then refused again, in 2 runs of 112. Starving modest clients is worse than delaying a
crowd, so both commits were undone, with the test of the crowd's wait. A crowd is now [told by its sustained demand](crowds.md).
