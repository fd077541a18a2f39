# What a boundary costs, and why it stays in plain Python

## The problem

A solver's step pushes the library out of every cache, so a boundary costs by the code and data that it touches. The target was a
quarter of 61162b4's CPU time for a boundary, and a third for a command. **Both are missed.** `python -m bench boundary`, medians in µs,
in three pairs of runs on a shared virtual machine:

| | 61162b4 | Now |
|---|---|---|
| Only a ballot | 486, 465, 305 | 202, 258, 119 |
| A lent frame | 792, 817, 468 | 541, 561, 439 |
| Under the standard load | 1,853, 2,233, 1,567 | 690, 837, 388 |
| A command, over the usual boundary | 264, 565, 507 | 611, 680, 419 |

Both trees' figures move with the host. So `experiments.speed.cold_turns` runs several trees on one core, a step each in turn.
In a quiet minute it read 81 µs for a ballot and 323 for a lent frame.

## What each change gained

The reasons are reconstructed from the commits. The figures were measured again afterwards, each commit in turns with its parent.
*Untouched* is a rank that answers eight questions a step, none of which reach its patches. *Busiest* is the one that most reach.

| Commit | Change | Medians, µs |
|---|---|---|
| 152eb75 | A ballot with no news writes and reads only its first words. Commands are passed by while they have nothing to do. A mesh's pieces last from step to step, and open the solver's arrays only for a question that touches them | Ballot 203 to 115; untouched 480 to 303; busiest 769 to 650 |
| cdc0b0d | Kernels look up attributes by interned names | Busiest 596 to 605, and 591 to 579, which is inside the noise. Outside the ballot it was 12 less both times, and the commit says 6 to 14 |
| 7f59d4e | One look-up binds a field that needs no watching, a layout's extent is a native loop, and bounds may be a function | Ballot no change; untouched 264 to 243, and its regrids 94 less. For frames see [frames-cost](frames-cost.md) |
| 13c79a8 | A skipped boundary at which nothing is due only counts itself, and the rest of the rank is told later | `apply` and `publish` at 0.37 ms steps: 5.1 to 3.3, and 4.2 to 3.0, in separate runs |
| 435fb0b | A type annotation, and a repair to an experiment | None |

The commit that followed them, and the work on very short steps, are in [short-steps](short-steps.md).

## What lost

| Tried | Result |
|---|---|
| Prefetching the 1,531 lines of Python's objects that a ballot touches (`cold_caches.patch`) | 129 µs plain, and 121 with the 26 that fetching takes. With the interpreter's code, 135; with both, 139. It would rest on CPython's private layouts |
| The rank's heap in huge pages (the same patch) | Ballot 81 to 73; lent frame 323 to 301. That is under 0.1% of a 25 ms step, for changing how the solver's own memory is paged |
| Queueing a window's rows for prefetching (`rows_ahead.patch`) | Nothing, says cdc0b0d. It was not measured again |
| Publishing after the halo exchange, so that answers come out of the wait in the next reduction (`publish_after_halo.patch`) | 4.4 ± 3.2% added against 2.5 ± 3.1, and 1.8 ± 0.7 against 2.3 ± 0.6 with the stencil's variation taken out. That was two ranks at 59 and 72 ms steps on a busy host, so it decides nothing. It needs 16 ranks, and a solver that moves its call |

Answering inside the reduction itself was not built. The ballot in that reduction is what chooses the batches and the commands for the step.

## What holds a command

`experiments.speed.commands`, cold, gives 309, 364 and 562 µs for a parameter, a write elsewhere and a write to one patch. At 61162b4 they are 168,
470 and 917. So writes are cheaper, and a parameter is dearer. A profile of a small `add` is flat, over about 70 functions:
a sixth reads and checks the entry, a sixth votes on it, a third is the write, and the rest decodes it and shares and reports its outcome.
The largest single item is NumPy's arithmetic, at a tenth. Nothing was changed on the strength of it.

# Earlier attempts

This part describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem then

With a spare core, the ranks' own calls are most of what steering adds at the standard load. They also take 40% of the
budget's aim at 25 ms steps, which queries could have had. Halving them would meet the 2% target with room to spare.

Timers round each call in a running Saltmarsh (4 ranks, 23 ms steps, a frame at every second one), in µs a step:

| Casting and counting | Settling accounts | Lending | The solver's binding | Frames | Copy on write | In all |
|---|---|---|---|---|---|---|
| 43 | 42 | 43 | 28 | 109 | 60 | About 340, or 1.5% |

## Options

`python -m experiments.speed.boundary`, cold, medians in µs, on a machine with other work on it.

| Way | With a frame | Without | Lending three arrays |
|---|---|---|---|
| As it is, in two runs | 260, 275 | 55, 59 | 44, 48 |
| The eleven modules of the path compiled by mypyc, with constants made `Final` | 227, 225 | 44, 42 | 27, 28 |
| As it is, in six runs | 245 to 293 | 49 to 73 | 40 to 60 |
| Fewer NumPy calls, one encoding and a cached ballot (89391cc), at the same time as those | 230 to 252 | 47 to 57 | 39 to 53 |

We expected compiling to give two or three times, as it does for warm code. It gave a fifth, because the time goes in
fetching objects that the stencil has pushed out of every cache, and not in interpreting. A fifth is 0.3 points, for a
compiler at install time and two builds to keep alike. The hand-made savings were smaller still, and put state in the path
that decides what applies. Both were dropped. The profile is flat: no function has a tenth.

We also guessed that the step after a frame is slow because it writes to a cold buffer. At 5 ms steps the four steps after
a frame took 160 µs more in all, so that is not much either.

## A lower floor, which lost

When upkeep takes over half the aim, the accounts are still promised the other half. At 5 ms steps on slower machines the
charge then passes 4%, and steps had grown by 5 to 6.8%. So we promised them only a quarter (56b1eea).

| Floor | Added at 5 ms steps with lent frames: mean of ten cases | Stale replies on the Desk, at 6 ms steps |
|---|---|---|
| Half | 5.0% | 8 and 11%; 2.7% in an earlier run at 5.6 ms |
| A quarter | 5.1% | 43% |

The ten cases were on different machines each time. The cost was plain and the gain was not, so the floor is half again.
`variant=floor:0.25` repeats it. The frames' reserve (`freshness.md`) ended stale replies on one node, but not on the Desk.
