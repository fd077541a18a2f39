# Very short steps, and compiled solvers

## The problem

`examples/stencil.py` has no reduction, and on 16 ranks its steps take 0.19 ms. Steering added 7 to 10% under load, and up to 10%
when idle. The C and Fortran examples added 5.1 to 7.7% when watched. Both broke the 5%.

All figures here are from three cores of a shared virtual machine, on which the same step took 0.18 to 0.43 ms from one minute to
the next. Two ranks and a smaller plate stand in for 16, so one agent carries the whole load. Times are good to a half at best, unless
they come from one run.

    python -m bench table --stencil --plate-size 0.44 --case ordinary --nodes 1 --ranks-per-node 2 --load idle --load standard

## Where the time went

We first thought that the calls were charged too little. For ballots that was true: starting, testing and completing the reduction
were left out (08d3c57). But after that fix, 0.12 ms steps still grew by 7.7 ± 1.2% idle and 12.9 ± 2.2% under load, with a control
of -0.3 ± 0.7. And the idle run was *charged* 7.3%. So the accounts knew, and did nothing.

`python -m experiments.speed.short_steps 0.44 1` splits the time. With 0.31 ms steps and one query a second:

| Part | Each, µs | Share of the time |
|---|---|---|
| Boundaries that are skipped | 3.3 | 1.3% |
| Ballots | 166 | 0.6%, and 0.3% in the solver's next steps |
| A frame every 50 ms, with its ballot | 414 | 0.8%, and 0.5% in the next steps |
| Kept off its core by the agent | | 0.4% on one rank, and 0.5% on the other |

There were four causes.

1. **Upkeep and frames beyond 60% of the income were forgiven.** Queries and commands got 1.7% on top of whatever those took.
2. **The lane was chosen from the frame's cost alone,** as if upkeep were always small.
3. **`writing` took 3.5 µs with nothing to do,** as much as `apply` and `publish` together, and was charged nothing.
4. **A pause was taken for longer steps.** The next period then had several times as many ballots and frames. We found this by reading
   the code. The benchmark's turns pause steering every 0.6 s, so it made them read too high.

## What was changed (5834fb7)

| Change | Its gain |
|---|---|
| Where ballots are skipped, upkeep beyond 1% comes out of the frames' share, so the ranks answer | Forcing that lane gave 4.0 ± 0.4% idle and 6.0 ± 1.4% under load, at 0.19 ms. The 7.7 and 12.9 above were at 0.12 ms, so the gain is less than the difference |
| Upkeep may take 75% of the income | Queries' and commands' floor falls from 1.7% to 1.06%, by arithmetic |
| `writing` returns at once while no frame names a lent array | 3.8 to 0.8 µs |
| The step time for planning is the lesser of the period's mean and its last steps' | Not measured by itself |
| A skipped boundary is charged 2.5 µs and 0.3% of the step, up to 10 µs | None. It was 2.8 to 3.2 µs at 0.19 ms steps, and 4.5 to 6 at 0.42 |

The lane rule was wrong at first. With no reduction a ballot spans several calls, and the rule divided its cost by one of them. We
noticed when the example, read in place at 11 ms steps, was in the boundary lane, and fixed it in 6b74238.

Afterwards, in four runs at 0.15 to 0.19 ms:

| Load | Added, % | Served, of 400 a second |
|---|---|---|
| Idle | 3.9 ± 1.6, 5.3 ± 2.1, 6.6 ± 4.5, 4.1 ± 3.2 | |
| Standard | 6.4 ± 1.1, 6.2 ± 2.1, 5.3 ± 3.6, 4.6 ± 4.1 | 250, 174, 132, 400 |

**So the 5% is not shown at these steps,** though the charge under load is now 4.0 to 4.9%. Some of the rest is the instrument's: a bare
turn earns income, so 95 to 99% of the load was served in turns where 33 to 63% was in the steady phase. In a steady run the parts
above summed to about 4.3% on each rank.

## Compiled solvers

`python experiments/embedding/overhead.py 1 0 explain` gave each call's time, until f1502234. The C example's steps took about 3.5 ms.

| µs a step | Before | After | What changed |
|---|---|---|---|
| Three calls of `get` | 20 to 23 | 2 to 3, with the timer's own cost | The shim remembers numbers until a command has run |
| `agree` | 66 to 82 | 51 to 62; 27 when the machine was quiet | The reduction is called without ctypes, and methods are looked up once |
| `set_layout` and `bind_patches` | 59 to 62 | The same | They are now charged, as is every crossing into Python |

`caused` also stays in the shim unless a command has run. Medians of three rounds, in percent:

| Example | Step, ms | Idle | Watched |
|---|---|---|---|
| C | 25 | 1.4 | 4.1 |
| | 3.4 | **6.0** | **5.6** |
| Fortran | 21 | 2.0 | 3.7 |
| | 0.6 | 5.0 | 4.3 |

One round of the short C case on a quieter machine gave 3.3 and 3.9. Watching now adds little, and what is left is the bare calls:
a third of the library's time there is rebinding 128 patches after each regrid.

## Queries that waited for commands (5a394eb)

At 15 ms steps and only 50 queries a second, the median query took 318 ms. Under MPI a batch of commands ends in a blocking reduction.
Its wait counted as a ballot's, so ballots grew to 12 steps ([codes-drift](codes-drift.md)), and in the boundary lane a query waits for a ballot.
Now those waits space out only commands, to 1% of the time.

| | Before | After |
|---|---|---|
| Median query; median confirmation, ms | 318; 295 | 82; 68, and in a later run 44; 53 |
| Added to two drifting ranks, lag 3, stock commands, three runs | 2.0 to 2.4% | 2.9 to 3.4%, with the first version |
| The same with lag 8 and own commands, one run of 20 s | 3.9% | 4.1%; 4.6 to 5.2% in runs of 7 s |

The first version held commands for up to 64 steps after one long wait. The simulator found it: with 0.3 s steps a command was left
for over 12 s (seed 289). The longest hold now grows only while the waits keep coming back.

With steps of 11 to 13 ms and 50 queries a second, all were served, for 1.4 ± 4.2%, or 3.4 ± 4.0% read in place. Two ranks served only
106 to 144 of the full 400, since each holds half of the plate. Sixteen were not tried here.

## What lost

| Tried | Result |
|---|---|
| A blocking reduction for a ballot that spans one call | 1 to 28 µs off a ballot of about 170, with ballots alternating in one run. That is about 0.06% |
| One quick check of a list's patches, in place of two loops | `bind_patches` took 34 µs a step both ways |
