# What a boundary costs, and why it stays in plain Python

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem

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
