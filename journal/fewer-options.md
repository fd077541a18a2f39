# Options that only made corner cases

Each of these had had two or more fixes, and still had an expected failure. Each now has one rule.

## A reaction runs after each command

`per_step` promised a limit that no rule could keep, since an action must run at its step ([bug 711](bugs/bug-711-reaction-beyond-per-step.md)). So a reaction had to be safe to repeat anyway. The limit is gone, with the turns and the waiting for them. The clock that ends a batch of handlers now counts reactions too: five commands with a reaction of 0, 30 and 100 ms apply in batches of 5, of 2, and of 1.

That broke the simulator's storm of regrids on shared cores, whose first 5 s added 26%. Receipts are timed by the wall clock, and each had been cut to the rank's own time for the whole batch. With one command in a batch that was exact, and with many it was far too high. Gateways then learned too small a factor between receipts and step time, 1.4 for 3.9, and admitted too much. Receipts now add up to the batch's time, and the test passes unchanged.

Series still share one call. The first try also kept their sharing it with a `set` that comes next. An existing test then failed: a series whose reaction raised made an unrelated `set` end as `failed`, and `per_step` had been the way to avoid that. So only series of format 5 share with a `set`, as they ran.

No log records `per_step`. A value over 256 gave each series its own call, and such a log now replays with one call for all. The error that refuses the argument says so. The BMI runner needs a call for each series, to tell which value the model has refused, and keeps that by an internal switch.

## Without `agree`, a rank reads a series by its own clock

Ranks stopped meeting once their clocks had been alike for 32 steps, and a replay always met. If the clocks parted later, the run and its replay differed ([bug 1001](bugs/bug-1001-a-series-makes-ranks-meet.md)).

| Option | Why not |
|---|---|
| Always meet | It is exact, and added 64% to uneven ranks |
| Each rank's own clock, for all solvers | Solvers that call `agree` would lose equal values, and get effects while a series is level, for no gain |
| Decide by whether the clocks are alike as the series begins | A replay on other ranks would decide otherwise |
| **Own clocks unless the solver calls `agree`** | Chosen. It depends only on the solver's calls |

The effects then come at every step, so no clock can make them differ between ranks. A level series now fits the budget too. Three things needed care:

- Ranks must end a series at the same step. They compare their times with its end as they do for a schedule, without waiting until they are near it.
- A solver may call `agree` at only some steps. A meeting therefore compares the values that the ranks hold, or a rank that was ahead could find no change where another finds one.
- Ranks leave such a parameter out of their comparison of parameters. A `cancel` gives them all the value of the least time.

**The price.** With no `agree`, clocks that always round apart now give values that round apart, where they used to meet. Series of formats up to 5 always meet, as their replays did.

## `steering.index` between commands

A replay passes a skipped command sooner than the run did ([bug 497](bugs/bug-497-index-differs-after-a-skip.md)). The plan was to refuse the index outside handlers, checks and reactions everywhere. But in a steered run it is the index that replies name, and every check of promise 1 reads it there. A solver that only prints it would also have ended in mid-run. So only a replay with skips refuses it. The call that series share used to see the log's count, and now sees the index of the newest series.

## Old commands that can't repeat exactly

Dropping formats 1 to 3 would have deleted about 300 lines, but what users have stored must still open. So only two kinds are refused, and `revise` accepts either.

- **Closings** ([bug 386](bugs/bug-386-old-closings-effects-in-a-replay.md)). Formats 1 and 2 record neither the last step nor what `close()` applied. But it applied nothing before the seal, so only outcomes that were saved after the seal are in doubt. In the stored run of format 2, that is exactly the two that closing applied, and in that of format 1 it is none. A closing of format 3 is refused where the attempt would pass it. The log refuses before an attempt begins.
- **Timed actions** ([bug 525](bugs/bug-525-adding-the-time-reorders-a-replay.md)). They ran in `publish` if `apply` had no time. A solver that still gives none is taken to have given none. Any other is refused at its first `apply`, before any command runs. Refusing in `attach` would have refused the first kind of solver too.

**Left.** A snapshot that an earlier release wrote doesn't list its closings, so a resume misses those from before it. A replay reads every record, and misses none.
