# Options that only made corner cases

Each of these had had two or more fixes, and still had an expected failure. Each now has one rule.

## A reaction runs after each command

`per_step` promised a limit that no rule could keep, since an action must run at its step ([bug 711](bugs/bug-711-reaction-beyond-per-step.md)). So a reaction had to be safe to repeat anyway. The limit is gone, with the turns and the waiting for them. The clock that ends a batch of handlers now counts reactions too: five commands with a reaction of 0, 30 and 100 ms apply in batches of 5, of 2, and of 1.

That broke the simulator's storm of regrids on shared cores, whose first 5 s added 26%. Receipts are timed by the wall clock, and each had been cut to the rank's own time for the whole batch. With one command in a batch that was exact, and with many it was far too high. Gateways then learned too small a factor between receipts and step time, 1.4 for 3.9, and admitted too much. Receipts now add up to the batch's time, and the test passes unchanged.

Series still share one call. The first try also kept their sharing it with a `set` that comes next. An existing test then failed: a series whose reaction raised made an unrelated `set` end as `failed`, and `per_step` had been the way to avoid that. So only series of format 5 share with a `set`, as they ran.

No log records `per_step`. A value over 256 gave each series its own call, and `each_series=True` now does that. The error that refuses the argument says so. The BMI runner needs it too, to tell which value the model has refused.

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

## What a tester found

A model that had not written these changes tested them. They caused the first two finds, and left the third.

| Find | What it takes | Cause and fix |
|---|---|---|
| A reaction ran at every step of a level series, and saw another value on each rank | No `agree`, and a series whose parameter has a reaction | Own clocks were meant to spare a meeting, but ranks meet after every reaction anyway. Such ranks now read all series at the least time |
| A log of format 5 replayed otherwise than it ran, in silence: 1,290 calls and steps for 1,347 | A `per_step` over 256, and two series with that reaction | Only the BMI runner could still ask for a call for each series. Its switch is now `each_series`, and three such logs replay exactly |
| A live resume repeated an old closing that a replay refuses | A log that began before format 4, with a snapshot of format 4 or 5 | That snapshot doesn't list the closings. The gateway now reads such a log from its first record |

**What held.** A solver of two real ranks noted every step's values and effects, and every call of a reaction or handler with its index. Each run took about 110 random series, sets, schedules and cancellations, and half of the runs had pauses.

| Runs | Replays that equal their run |
|---|---|
| By the release f1502234, with `per_step` of 1 to 1,000, rejected actions, and a crash in two | 11 of 12. In the other the ranks' clocks parted in mid-run, which is [that release's bug](bugs/bug-1001-a-series-makes-ranks-meet.md): one rank's run had read its own clock, and a replay reads the least |
| By this release, with clocks up to five steps apart, `agree` at all, some or no steps, and a crash in seven | 18 of 18 |

In the simulator, 180 new seeds of generated solvers broke no promise, in 710 attempts with 200 faults.

**Receipts that add up cost no service.** In the simulator with four ranks a core, the standard load of 400 queries and 4 commands a second is served whole in all three layouts, as at f1502234, and adds the same share to within 0.01 of a percentage point. These are the commands served each second, over 25 s, when more are sent than fit. There was one run of each.

| Layout, and commands sent each second | f1502234 | Now | Now, with the old receipts |
|---|---|---|---|
| Ordinary, 20 | 12.7 | 13.9 | 13.4 |
| Ordinary, 60 | 17.3 | 17.0 | 15.2 |
| Shared cores and three gateways, 20 | 14.4 | 13.9 | 14.2 |
| Shared cores and three gateways, 60 | 14.4 | 13.7 | 13.8 |
| Tuned, 20 | 17.8 | 17.7 | 17.7 |
| Tuned, 60 | 24.1 | 23.0 | 24.2 |

**Left.** C and Fortran have no `each_series`. A compiled solver whose `per_step` was over 256 can't repeat its format 5 series exactly if its reaction counts its calls.
