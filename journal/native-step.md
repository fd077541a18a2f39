# The native step

## The problem

Among 4,096 ranks, a typical rank holds almost nothing that clients ask for, and still spent 0.8 ms on steering in a step of 250 ms, and 1.6 ms in one of 1 s. The solver empties the caches between two calls, so nearly all of that is cold code.
The target was half of what release 0.3.0 (a398f9ad) spends, at both lengths. A model estimated the limit at 170 µs. A prototype that repeated the Python's rules in C, for the first attempt only, had saved 38 to 43%.

**The target was missed. All the work together leaves about 0.8 of the old cost at 250 ms, and about 0.7 at 1 s.** This page has the walk through `end_step` and the totals.
[Commands](cold-commands.md), [answers](answers-among-thousands.md) and [the accounts](calm-periods.md) have their own.

## Method

Four real ranks share one core with their agent. Each has 488 patches of 36x36, as 1/4,096 of a mesh over which three gateways get the whole standard load. Two ranks vote early, and all answer at boundaries.
The figure is a rank's CPU time in `end_step`, without the solver's proposal, the reduction and spare copies. Intervals are 95%. No answer was checked in these runs.

The virtual machine ran about twice as many busy processes as it has cores, and its cores differed by 10% or more. So two builds always ran at once: *apart* on a core each, or *together* on one core with less work and a budget of 10%.
That resolves about 5%. Counts of bytecodes are steadier.

## The totals

| µs a rank and step | 0.3.0 | Now | Ratio |
|---|---|---|---|
| 240 to 265 ms, apart | 820 ± 20; 912 ± 36 | 738 ± 29; 729 ± 28 | **0.90; 0.80** |
| The same, together | 794 ± 36; 811 ± 29 | 651 ± 36; 684 ± 117 | **0.82; 0.84** |
| About 1 s, apart | 1,605 ± 78; 1,733 ± 110; 1,829 ± 126 | 1,541 ± 592; 1,191 ± 111; 1,224 ± 165 | **0.96; 0.69; 0.67** |
| The same, together | 1,729 ± 92; 1,500 ± 91 | 1,076 ± 116; 1,152 ± 125 | **0.62; 0.77** |
| Bytecodes in the mean step of 235 ms, with Saltmarsh's glue | 6,520 | 3,730 | 0.57 |
| In a step that has only queries | 2,270 | 1,220 | 0.54 |

A third pair apart at 250 ms read 1,195 and 540. It is left out, since something else held the old build's core for seconds.

The two widest intervals each come from one step in which three ranks took 10 to 29 ms. In the run that we looked into, that was one large write, which took those ranks 3 to 4 ms in 0.3.0.
Other runs had no step over 7.2 ms, except two of 0.3.0 with 8 and 12. We suspect faults on fresh pages for the copy that lets a write be taken back, and have not shown it.

## Where a rank's time goes

These are single runs together, with timers, at 93f87097. The timers add more to the new build, since they make it read its clocks through Python.

| µs a rank and step | 0.3.0, 235 ms | Now | 0.3.0, 685 ms | Now | Limit at 250 ms, estimated |
|---|---|---|---|---|---|
| The walk through `end_step`, the ballot and its words about entries | 261 | 191 | 319 | 223 | 25 |
| Saltmarsh's glue and `on_access` | 59 | 61 | 69 | 72 | 55 |
| Taking in entries | 21 | 20 | 41 | 38 | 2 |
| Trying commands, and counting their votes | 118 | 103 | 273 | 222 | 20 |
| Receipts | 29 | 32 | 59 | 64 | 3 |
| Kernels and misses | 122 | 95 | 210 | 146 | 12 |
| Fetching arrays and bounds | 84 | 78 | 116 | 104 | 40 |
| The accounts and the sensor's clocks | 108 | 85 | 266 | 91 | 5 |
| Waking the agent | 8 | 8 | 9 | 8 | 8 |
| **All** | **808** | **671** | **1,364** | **968** | **170** |

The look at the memory has moved from the accounts' row to the first. That row also has the Python between the walk and `on_access` or the kernels.

## The design

`native/step.c` is the base of `Boundary`. It holds the order of a step's end and the tests of what is due, and calls a Python method for whatever only some steps need. `apply` and `publish` call the same native pieces, so no rule has a second copy.
That is why it needs no conditions of its own: it runs in any attempt, at rests, and with proposals that are vectors.

The state stayed in the Python objects that own it. `native/places.h` finds each slot's address once, since a lookup by name costs as much in C as in Python. An attribute that is not a slot still works, and one that is missing fails at `attach`.
Errors are sticky (`native/calls.h`): after one, no call or write happens. So the C reads like the Python that it replaced.

A step with monitors, schedules, forcings, new declarations, a checkpoint to complete or a command that takes a collective still votes natively, and then goes through `apply` and `publish`. Each phase by turns of the benchmarks prints the share of steps that did not.

**Running ahead** tries a new command before the ballot has found it on all ranks, to confirm it a step sooner. Where some ranks vote early, most tries are in vain. Each rank now votes whether it held anything new.
So all ranks know whether a try would have succeeded even while none is made, and try only while half of the last eight or so would have. That costs a word of the reduction, and on such runs it delays the few commands that would have succeeded by a step.

## Each change by itself

| Change | Before | After | Method |
|---|---|---|---|
| The walk up to `Presenter.show` in C, with the rule for running ahead | 866 ± 39; the walk and ballot 252 | 797 ± 32; 202 | Apart, 240 ms |
| Running ahead only while it succeeds | 669 ± 22; 3,960 bytecodes; 0.43 tries a step | 662 ± 24; 3,570; 0.08 to 0.2 | Together, 236 ms. **The time is within the noise,** and a second pair on a starved core read 1,137 and 1,230 |
| `show` and the answering in C | 803 ± 35; the walk 211 | 784 ± 33; 205 | Together, 300 ms. **Within the noise;** it removed 270 bytecodes |
| The machine's memory is read without psutil | 168 | 50 | That call alone, with cold caches |
| That, and ranks in the same control groups share one look at the memory | 1,098 ± 45; the look 93 | 1,032 ± 44; 34 | Together, 870 ms |

Ranks with a core each look at the same moment, and those in groups of their own, as Slurm can make, must each look. Sharing gains them nothing.

## Whether it is right

Ten bugs were planted in `native/step.c`, one at a time. Six failed tests at once: the solver's turn not noted, riders not copied back, the bars for a checkpoint and for an unfinished batch, `on_access` not called, and the rule for running ahead.
The tests that we ran in two minutes missed the other four: the time before, the end of the bounds, and the bars for monitors and for a comparison. `tests/races/test_native_step.py` now fails for each.
Sixty fresh seeds of the generated solvers that call `end_step` passed, with 220 attempts and 75 faults.

## Wrong guesses

- **That C would take the walk from 200 µs to 45.** Bytecodes fell by nearly half, and the time by a fifth. The interpreter's own code is cold once, whoever calls it first, and C has its own cold lines and its own calls of the interpreter's functions.
  By the cycle counter, the walk's lines take 1 to 5 µs each, and none stands out.
- **That moving `show` would save 35 µs.** Half of its time was the objects that it touches, which the C touches too.
- **That the parts would add up to the prototype's gain.** The prototype skipped the Python of writes that miss, of parameter sets and of arrays altogether, by a second copy of their rules. Here each is still entered.

## What stands in the way

No part is large. A step with only queries takes about 400 µs, and a quarter of that is the kernels. A command adds 80 to 200 more at 250 ms, though it misses the rank. Two things could give more, and neither was shipped.

**Huge pages for the interpreter's heap.** Much of a cold miss on these virtual machines is the walk of the page tables. [Collapsing](../experiments/speed/huge_heap.py) a rank's spans of objects gave these, in one run each:

| What was collapsed | µs | With none | With everything |
|---|---|---|---|
| All anonymous memory, 66 huge pages, apart | 560 ± 29 | 697 ± 30 | |
| The 11 that hold objects, before the solver declares, together | 663 ± 30 | 746 ± 39 | |
| The 8 that hold objects, at step 12, together | 533 ± 23 | | 497 ± 27 |

So it is worth 11 to 20%. But it took 0.3 to 0.7 s of a core that eight ranks shared, it can stall while the kernel compacts memory, and it would unshare about 20 MB in each rank that was forked.
It is also the solver's memory, and a host whose transparent huge pages are set to `always` should get it anyway, which we did not measure. So the library leaves it to the host.

**[Answering in the wait](answers-in-the-wait.md)** moves time out of this figure without saving any, and hid nothing under MPI.

Beyond those, a rank must do less often what it does: take commands and answer at fewer boundaries, as the cadence does, or leave questions about the whole domain to frames.
