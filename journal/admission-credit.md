# Admitting against the budget's credit

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem

The design of `admission.md` found the budget's income by running into pauses. Traces of a flood's start on shared cores showed
three faults, with no retries in the tenfold trace:

- Capacity was measured while saved credit was being spent, so the window grew to 30 ms, which is a second or more of income.
- An agent counted a checkpoint or a bare turn as earning time. The ranks don't, so it spent credit that wasn't there.
- Under overload frames come 150 to 200 ms apart, and batches went out whenever a pause ended. Up to nine answers in ten were stale.

## The design

Agents report the queries' income with their vitals, and the credit with their answers. A wait is foreseen as the longer of the
CPUs' time and the budget's. A caller must leave as much credit as it has lately spent, up to half. As credit runs out batches
move up to 0.2 s apart, since waking costs about 1 ms and a query 0.05. While shedding, batches leave just after a frame.

A flood is a backlog that still grows after 0.15 s, or doesn't drain. Until then it can't be told from a burst, so the queries
that are cut at that moment are refused late. The bucket did not replace measured capacity, which CPU limits still need.

## Before and after

83dcb5b → 15730de, in turn, on 8 cores of a busy 32-core EPYC, with three turns a run. The first 0.3 s of a turn is left out.

| Load | Served a second, whole and fresh | p99 of served, ms | p99 of refusals, ms |
|---|---|---|---|
| The 39 beside a runaway, 100 to 120 offered | 16; 56; 92 → 108; 78; 117 | 4,562; 1,591; 1,532 → 141; 309; 206 | 678; 196; 231 → 0.1; 0.3; 0.1 |
| Tenfold | 0.0; 84; 187 → 372; 273; 772 | -; 1,149; 1,118 → 258; 307; 272 | 0.3; 15; 0.6 → 1.1; 0.6; 0.9 |
| Copied frames, tenfold with gathers | 26 → 256 | 1,648 → 396 | 0.4 → 0.4 |
| Copied frames, costly | 9.5 → 21 | 16 → 555 | 0.8 → 0.6 |
| A spare core, 8,000 a second | 3,712 → 4,460 | 871 → 172 | 498 → 152 |

```
python -m bench turns --nodes 1 --step-ms 25 --work 5.65 --turn 2 --turns 3 --lead-in 1 --settle 0.3 --rate 200 \
    --placement shared --patches 1950 --overload-rate 4000 --seed 9001 --load runaway --load tenfold
```

The budget charged 3.4 to 4.1% on both sides. Three turns can't measure added time: one new tenfold run read 14.6 ± 6.2% and
another -0.5 ± 7.1. With a spare core the load shared a rank's core, on both sides.

In steady overload (`python -m experiments.admission`), versions shortly before the last served 195 to 233 a second of the
standard mix on shared cores against 211, but 12 to 16 costly ones against 21. With the gateway as the limit they served 8,107 and
8,815 against 8,680 and 8,942. With a spare core and the default budget it was 6,542 against 7,994, in one run each.

## What failed

| Tried | Result |
|---|---|
| Admitting with no regard to a query's own cost | Half as many served. Cheap ones are preferred again, and a fifth of the work is set aside for dear ones |
| Sending whenever there is credit, and refusing when there is none | Waking took the income: 60 of 95 a second, where longer batches served 94 |
| A window of 0.1 s of income | One batch became several, each with its own waking |
| Judging a backlog by the capacity measured behind a frozen node | It read as 2 to 5 s, and began shedding |

## What is left

At 400 queries a second `python -m faults targets` refused nothing. At 4,000, on 8 cores, it refused 5,455 of 387,000, and the one
flood that it declared was as an agent came back. The bound on such a backlog no longer falls while it begins to drain, but the
trial was not repeated, nor run with the old design on those cores. Where the 39 alone nearly use up the income, they still lose
a third beside a runaway. A view's first timing is dropped, so a costly one can run twice before it is known.
