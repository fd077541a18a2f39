# Steps with no ballot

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

## Slack on what is uncertain

The accounts used to get 60% of the budget less upkeep. They now get 60% of what upkeep leaves, since the slack is for prices and for
clients, and ranks' calls are timed by a clock. With upkeep at 1.7% that is 2.0% of a step in place of the floor's 1.5, and the whole
charge is 3.7% where it was 4.2. At 25 ms steps the whole rises from 3.0 to about 3.3, and at long steps it is unchanged.

## Not built

| Idea | Why not |
|---|---|
| A period of 60 ms from the start | It would save about 0.4 points at 25 ms steps with credit to spare, and leave a hiccup 40 ms, not 60, before replies are stale |
| Catching up the older frame's copy of a static field, not a spare | Copy on write is now the largest item, at 80 to 120 µs a step. This would halve it, but a rank that hangs before publishing would lose the last whole frame's field |
| Leaving fields that nobody has asked for out of frames | The first query of each would wait two periods, and a hung run could not be inspected |
