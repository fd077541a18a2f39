# Steps with no ballot

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem

At 6 to 8 ms steps a tenth to a quarter of the standard load's replies were stale. Logging the accounts at each frame showed why. Upkeep was
charged 2.7% of a step, so the other accounts lived on their floor of 1.5, and frames, queries and commands needed 1.8. Periods
stretched to 90 ms, and then every fifth frame or so was skipped. Twice before we had tried to make the same calls cheaper, and gained a
tenth and a fifth (`speed-boundary.md`).

We guessed that the timers overstated those calls, since the first one after the stencil warms the interpreter for the solver too. They
don't: `python -m experiments.speed.marginal` times the whole of a step's Python, steered and bare, and agrees with them. A cold
Python function costs about 2 µs whatever it does, and a step ran 33 of ours. So the cure was to run fewer.

## Options

One rank of Saltmarsh at 6 ms steps, on a busy machine. Microseconds added to a step that keeps no frame, as medians of each run:

| Way | Added | Upkeep charged, % |
|---|---|---|
| A ballot at every step | 102, 103, 104, 109 | 2.2 to 2.5 |
| Ballots only when a rank calls for one | 52, 66, 73, 95 | 1.9 to 2.2 |
| And arrays that no frame saw are lent again with no search, and `apply` returns early | 40, 45, 62, 70 | 1.6 to 1.8 |
| **And one ballot both ends a period and settles the one before** | 26, 45, 50, 66 | 1.6 to 1.7 |
| For a bound: no checks, clocks or accounts at all on such steps | 0, 56 | 0.7, as it times nothing |

The third row made 20 ms steps a little dearer, at 1.04 to 1.14% against 0.93 to 1.02: a period of two steps had two ballots, and no quiet
step. The fourth takes them to 0.81 to 0.90. Its price is that a period is settled a period late, as it always was at long steps.

Settling late at first paired each period with the next one's queries, since their sum ran until the settlement. Audits then compared a
rest with the wrong work. The sum now closes at the first reduction after the period's end.

A command that reaches the ranks before a quiet reduction waits a step for its ballot. The slowest already took two, since an entry often
reaches some ranks just after they have voted. At 6 ms steps the median confirmation went from 13 to 17 ms.

## Spending the saving

The accounts get 60% of the budget less upkeep, and had a floor of half that aim. The saving alone left short steps on the floor, so for a while
they got 60% of what upkeep leaves (c3f5ad2). We reasoned that slack is for prices and clients, and that ranks' calls are timed by a clock.

| | 8367375 | 60% of what is left |
|---|---|---|
| One node, 6 to 7 ms steps: stale | 10, 16% | 3, 0% |
| Desk, 10 ms steps on a slow host: stale or refused | 47, 55, 45% | 31, 31, 7% |
| Shared cores, 400 a second: served, on a quick host | 166, 134 | 309, 286 |
| The same on a slow host, at a fixed price of 0.5 | 96, 93, 89 | 128, 89, 92 |
| The same, with trials setting the price | 101, 95, 103 | 83, 393, 59 |
| Charged in those runs, % | 3.1 to 3.2 | 3.5 to 3.7; 2.9 where all were served |

We took the third row for a doubling, and **it did not hold**. It came from the code that paired periods with the wrong queries, but that
code too served 105 and 126 on the slow host. There frames took 1.4 points against 1.05, and a query cost more, as if periods and batches
were shorter; we did not trace why. In the run that served 393, twelve seconds of trials had put the price at 0.13, and steps grew by 5.4 ± 1.7%.

A flood on the Desk was charged 3.6% and added 4.9 ± 1.7. That is the charge at which a quarter of overloads had passed 5% (`budget-aim.md`).
So the whole aim is 60% again, and only the floor rose, to three fifths of it (a0ce562). Upkeep fell by more than that wherever we saw the floor bind.

With that, on a somewhat quicker host, the Desk's flood was charged 3.1% and added 2.8 ± 1.3, with 2,600 served a second. At 8 to 9 ms steps 29 and 14% of
replies were stale, and shared cores served 102 at the fixed price. **So neither of those targets came much nearer.** What remains is in frames.

Other figures from the slow host, with the larger share. It took 38 to 45 ms for steps that take about 25 on a quick day.

| | 8367375 | After |
|---|---|---|
| Desk p99, ms | 18, 25, 22, 14, 28, 26 | 16, 8, 9, 13, 15, 13 |
| Desk, added at the standard load, 30 ms steps | | 2.7 ± 2.3% |
| Storms on shared cores with `--awake`, 10 and 31 ms steps | | 3.4 ± 2.1 and 4.0 ± 1.1% |
| A cold boundary with no frame, and with one, µs | 162, 487 | 64, 565 |

On a machine whose processors waited for their host for 5 to 40% of the time that they ran, nothing was met, by either commit. The Desk's p99
was 210, 48 and 34 ms before, and 59, 68 and 54 after. A flood of 4,000 a second added 13 ± 10, 21 ± 23 and 15 ± 2% before, and 17 ± 4, 6 ± 4 and
5 ± 3 after, though it was charged 2 to 3. We think that the flood's generators took the host's time from the ranks there, which no account sees.

## Not built

| Idea | Why not |
|---|---|
| A period of 60 ms from the start | It would save about 0.4 points at 25 ms steps with credit to spare, and leave a hiccup 40 ms, not 60, before replies are stale |
| Catching up the older frame's copy of a static field, not a spare | Copy on write is now the largest item, at 80 to 120 µs a step. This would halve it, but a rank that hangs before publishing would lose the last whole frame's field |
| Leaving fields that nobody has asked for out of frames | The first query of each would wait two periods, and a hung run could not be inspected. It was [built later](frames-thrift.md), for when the budget is short |
