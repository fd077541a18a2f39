# What a rank pays at each step, and a short way through it

## The problem

At full size the slowest host sets the step, and its four ranks on a core each paid about 1.5 ms for steering. Nearly all of that was the same on every rank, whatever it held. To fit the budget there, a rank should pay about 0.5 ms.

**We got a seventh off, and by an estimate a quarter near the budget. That misses the aim, and the musts on Apart and Desk too.**

## Method

`SIDE=32 BUDGET=0.05 python -m experiments.speed.step_costs 60 4 1 6` runs four ranks on one core, holding 1/1,024 of the mesh, under the whole standard load without its refines.
It gives thread CPU time by the kind of step, less the solver's own proposal and reduction. Builds ran side by side on a busy virtual machine. Equal builds differed by about 10 µs in a plain step, and by up to 90 in the total.
Its timers add an unmeasured part, perhaps 40 µs, to every step. Its maxima take a second round, since most of the mesh is missing, so it overstates answers a little.

## Where the time goes

By `perf`, a plain step with its proposal and reduction took 1,090 µs, and one with commands 1,740. The interpreter had 530 and 1,020 of those, and our native code 235 and 290.
No Python function has more than 3%. Each costs 2 to 6 µs the first time that it runs in a step, and next to nothing the second. So what counts is how many *different* functions a step runs.
A write that misses the rank runs about 75. Finding that it misses is 25 µs of its 550. The rest is what every rank must do: take the entry, check its chain, vote, and write a receipt.

## Each change by itself

µs a rank and step, at steps of 310 to 340 ms unless it says otherwise. Each row is from one or two pairs of runs.

| Change | Before | After | Kept |
|---|---|---|---|
| `end_plainly` in place of `apply` and `publish`, also for commands that have passed their vote, with no further ballot to compare them: a plain step; commands | 281; 594 | 240; 545 | Yes |
| Fewer calls before the reduction, and riders with no new array: a plain step | 237 | 207 | Yes |
| One function for a field's array, and no CPU clock around `on_access`: a plain step; answers | 207; 348 | 202; 341 | Yes, though within the noise |
| A write's box is tested before anything else is prepared: commands | 519 | 516 | Yes, though it gains nothing that we could see |
| A timed call's clocks are read in C, which deletes a module: a plain step | 257 | 219, and 207 to 226 in like builds | Yes |
| Windows pass over groups of patches that hold no sample: answers | 355 | 337 to 342 | Yes |
| Periods of 2 to 3 s on crowded or slow cores, at 500 ms steps: the accounts | 330 | 210 | Yes |
| Commands gather for three steps, at 500 ms steps: commands; the total | 385; 1,441 | 252; 1,268 | Near the budget |
| `held_s` skips the kernel's counts if the thread has kept its core: the total, at 118 ms | 776, 776 | 788, 778 | No |
| `held_s` is only the CPU clock, as a bound: the total, at 108 ms | 794 | 762 | No: it can't see a solver block |
| The wall clock times brief questions: answers, at 520 ms | 438 | 422 | No: within the noise |
| One function for all of a step with no commands, with no checks, as a bound: a plain step, at 108 ms | 237 | 152 | No: the total fell by only 35 |

**Wrong guesses.** We expected system calls to matter, and the skipped half of a command's path to be half of its cost. But a second system call is warm and cheap, and work that we removed often made the next code colder.

**Longer periods** had failed twice before ([busy cores](busy-cores.md#settling-less-often)). A rank now tells of its work every second, so a slow node is still named in 5 s.
With long periods at all times, and with gathering, three simulated overloads refused 0.3 to 3% of a load that fits. So periods are long only while queries owe nothing. Those three then passed, though the budget's own rules had changed too.

**Gathering** begins when steering takes four fifths of the budget, and commands a quarter of it. A command that follows a quiet spell doesn't wait, and others wait up to two steps more.
That gives up the target for confirmations there, to spare queries their wait. The table's figure is with gathering forced, and is from an earlier form that took entries at every third ballot.

## The account

Two pairs of runs at 315 ms steps, with no gathering. The limits are estimates: 8 ns for each cache line that the kernels must read, and tens of µs for the rest.

| µs a rank and step | Before | After | Limit |
|---|---|---|---|
| A plain step, without its answers | 278 | 208 | 20 |
| Answers, of which about half is kernels | 337 | 320 | 40 |
| Commands, in 48% of the steps | 273 | 244 | 10 |
| The accounts, with a look at the memory limit | 234 | 150 | 10 |
| `on_access`, which is the solver's | 39 | 39 | |
| Spare copies, and steps of several kinds | 83 | 97 | |
| **All** | **1,243 and 1,244** | **1,049 and 1,067** | **About 100** |

By turns, on a machine of 32 cores that ran both cases at once, and whose host kept cores back in half of the runs. The new side has other work on the budget and the agent too. No answer was wrong.

| Three runs each | Before | After |
|---|---|---|
| Desk at 29 to 34 ms: added, % | 4.0 ± 1.7, 3.6 ± 1.1, 3.4 ± 0.9 | 3.1 ± 1.0, 3.0 ± 0.8, 2.7 ± 0.8 |
| Its p99, ms | 76, 73, 56 | 68, 63, 58 |
| Apart at 132 to 154 ms: added, % | 4.4 ± 4.0, 5.0 ± 2.8, 2.6 ± 3.8 | 5.7 ± 3.7, 8.3 ± 4.2, 3.9 ± 3.0 |
| Served, % | 61, 54, 63 | 91, 61, 85 |
| `end_step` over bare, ms a core | 4.4, 4.0, 3.2 | 3.9, 3.2, 3.8 |

Those runs of Apart served unlike loads, and say little. On another machine, one run at 113 ms served all, and added 3.5 ± 3.1% with a p99 of 646 ms. Its ranks took 3.4 ms a core and its agent 0.9, which is 3.8% where the limit is 1.0.
The run before it, on the same cores while the machine was overloaded, served 59%.

## What stands in the way

Cold Python. Compiling it gave a fifth, and prefetching it a sixteenth ([speed-boundary](speed-boundary.md)). The bound above shows that flattening it further would give 50 µs. Two designs could give more, and neither was built:

- **Native bookkeeping of entries.** The intake, the ballot's hashes, the test of the box and the receipts would all be in C, and Python would catch up once in many steps. That might save 200 µs, and would repeat the log's rules in a second language.
- **Answering during the reduction.** Between machines even the slowest rank waits there for many milliseconds. It needs a reduction that makes progress by itself, and answers that can be dropped if a command then changes the state.

The ranks' collectives were not moved into one module. All go through `comm.Timed` already, and the move would have deleted nothing.

## AMReX at short steps

An idle `end_step` took 0.22 ms there, and the status counted 0.05. We had suspected the rule that a quick call of over 1 ms counts as 50 µs. The cause that we found is simpler: the code between the timed calls was not timed.
It included NumPy calls for a proposal that is a list, and for the riders. All of `end_step` is now timed, apart from the proposal and the reduction, and those calls are gone.

On a clock that each call moves, the share that is charged rose from 67% to over 85%. With the dye example at 1.8 ms steps, `end_step` took about 110 µs, where 16 are the solver's. Upkeep read 1.5% before and 2.6% after, so the status was still about half of the truth.
The riders of steps with no ballot were mended after that run. Two later runs were spoilt by a busy host, so the rest of the gap has not been measured.
