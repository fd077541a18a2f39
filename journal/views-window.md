# Carrying a window

This describes the Numba kernels, and its experiments run at commit 61162b4. `views-native.md` says what replaced them.

**Problem.** A 320x200 window is 512 kB as float64, and crosses three links. The one gateway has to put it together,
without a compiler, from nodes whose patches may be dealt out in no spatial order.

## Options

`python -m experiments.views.windows`: 4,704 patches of 32x32 in five levels on four nodes. kB from the nodes, and
microseconds to decode and assemble. Medians of 60, on a shared 32-core EPYC at a load near 12; times moved by up to
a factor of two between runs.

| Ownership | Window's share of the width | Layers | Sample indices | A rectangle for each patch |
|---|---|---|---|---|
| Curve | 1% | 29 kB, 124 | 768 kB, 176 | 512 kB, 393 |
| Curve | 5% | 396 kB, 129 | 768 kB, 129 | 514 kB, 190 |
| Curve | 20% | 466 kB, 146 | 768 kB, 137 | 525 kB, 427 |
| Curve | All | 520 kB, 56 | 768 kB, 128 | 570 kB, 249 |
| Scattered | 1% | 30 kB, 87 | 768 kB, 129 | 512 kB, 177 |
| Scattered | 20% | 493 kB, 209 | 768 kB, 135 | 525 kB, 216 |
| Scattered | All | 544 kB, 236 | 768 kB, 136 | 570 kB, 267 |

A layer is the grid of one level's distinct cells under the samples. A node sends a bit mask over it, and the values.

Rectangles look like the natural form, but NumPy can only paint thousands of them by expanding them into indices
first, so they were the slowest. Plain indices assemble faster than I expected, and beat layers when ownership is
scattered and the window is wide. Layers won on bytes everywhere, and they are the only form of the three in which
the finest of nested levels wins without more work.

The saving is large only when zoomed in far. Near a refined front, a window over 5% of the width already has nearly
as many cells as samples.

## When a level gets its own layer

Each layer costs a pass over the picture, so a level that saves little is sent at the finest resolution. Two rules:

| Rule | Scattered, 1% | Scattered, 20% |
|---|---|---|
| This node saves at least 4,096 values (commit 354885a) | 84 kB | 543 kB |
| The layer is at most a third of the finest one | 30 kB | 493 kB |

The first assembled up to about 100 microseconds sooner on wide windows, in noisy runs. But the more nodes share a
window, the less each saves, so with 32 it would seldom compress at all. The second depends on the window alone, and
was kept. Its third is now two thirds (`views-busy.md`).

## Moving the work off the gateway

Assembly is a pure function of the blocks, so the Python client asks for them as they are (`packed`) and does it
itself. The gateway then makes no picture, and the last link carries the small form too.

## Reading

At 20% of the width a node reads short rows from hundreds of patches, which the CPU's prefetcher can't foresee.
Prefetching the next patch by hand took the reads of all four nodes from about 270 to 120 microseconds. On the whole
domain it cost 50 more, in a benchmark that rereads the same cached samples. Real frames are new each step, so it
stayed on.

## At 1,024 nodes

`python -m experiments.views.crowd`, whole domain: a station joins its 32 nodes' blocks in 90 microseconds (270 when
scattered), and the gateway gets 520 kB in 32 blocks either way.
