# Stretched and staggered grids

## The problem

A mesh of boxes was uniform, with values in cells. Veros's channel is stretched in z, on a C-grid, and has land. Its nearest declaration answered with no warning:

| | Livesteer | Veros |
|---|---|---|
| Mean temperature | 8.72 | 6.35 |
| Temperature at 200 m | 14.80 | 13.49 |
| Place of the fastest u | 7°, -69 m | 8°, -14 m |

Each staggering also needed its own mesh, so `where="h > 0.01"` could not go with a discharge.

## Three ways to hold a face

Only the third was built. The first two were dropped on paper, so they have no numbers.

| Design | What goes wrong |
|---|---|
| Faces are the cells of a shifted mesh, and a patch owns its low faces | Shifted cells don't nest between levels. Nobody owns a high face beside a hole. Covers and area proofs differ for each staggering |
| Average to centres, or to faces | Maxima are no longer the solver's own. Averaging to faces reads ghosts, which the library never trusts, and doesn't copy from listed patches |
| **Halve each cell along the staggered axes** | A reduction reads each face twice, and each vertex four or eight times. `count` and `plain` lose their meaning |

In a half cell every field has one value, and the patch that owns the cell has it. So ownership, covers, area proofs, nested levels and holes stay as they were, and nothing is asked of ghosts.
A face that two ranks share has half its weight on each. The sum of `u*u + v*v` is then the usual kinetic energy of a C-grid, and that of `h * u` the usual transport.

Samples run on a copy of the patch table in half cells. Reductions run the old scan once for each corner of the cells, with the staggered arrays moved along by one. So expressions, device arrays,
records and tracks needed almost nothing. Writes select faces by position on every patch that has them, which reaches both copies with no messages.

A mask is a program: a masked field resolves to `where(mask, field, blank)`, and a reduction adds the mask to its condition. The blank is a NaN with a payload of its own, so a window can mask land and still show a
blown-up cell as NaN. Rounded windows lose payloads, so masked fields aren't rounded.

A 1-D mesh is one row of a 2-D one, a unit wide. Regions, covers, exports and the console all assume two axes, and this way none of them changed.

## What it costs

One rank's median CPU time in µs, for 1,024 patches of 32 by 32 cells with cold caches, from `python experiments/grids/costs.py` on one core of a busy AMD EPYC virtual machine:

| | Uniform | Stretched in y | In x and y | Faces | Vertices | Masked |
|---|---|---|---|---|---|---|
| Window | 219 | 316 | 355 | 241 | 275 | 438 |
| Probe | 90 | 87 | 81 | 96 | 92 | 95 |
| Line | 62 | 147 | 324 | 68 | 64 | 82 |
| Maximum | 766 | 739 | 793 | 1,322 | 2,144 | 2,416 |
| Mean | 777 | 1,463 | 2,036 | 1,345 | 2,306 | 2,226 |

That mask has coasts in most patches. With a random one, and the field read through its program, a mean took 8,100.
A line on a stretched mesh isn't straight in cells, so it tries every patch in its bounding box. On a device, a sum that mixes associations or is stretched in x fetches its cells.

For uniform meshes, three processes of the old code and three of the new took turns, 100 times a question. These are the ranges of their medians, in µs:

| | Window | Probe | Line | Maximum | Mean | A gateway's plan and conclusion of a maximum |
|---|---|---|---|---|---|---|
| Before | 255-268 | 75-79 | 129-134 | 889-966 | 821-873 | 8.3-8.4 |
| After | 249-264 | 73-80 | 126-134 | 884-960 | 810-882 | 8.7-9.1 |

The first version was slower: windows by about 5% (310-320 against 325-338), and the gateway by 1.2 µs. Windows now have a reader with the halving compiled out, and the gateway skips the work if every field is in cells.

## Wrong guesses

- That centres are midway between edges. Veros's top cell is 20 m thick, with its centre at -14 m. So `centres` can be declared.
- That the kernels were all that knew about cells. A short cut before writes passed over ranks that had a face, but no cell's centre, in the box. That lost a copy of a shared face, and only a run on two real ranks showed it.
- That a gather carries its declaration. It keeps a few keys, so a stretched one came back evenly spaced. Such stores now have format 3, which earlier releases refuse.
- That a tile of a cover is a fixed share of the domain. It is a share of the cells, so a silent node's region had to be mapped through the coordinates.

`Grid.spacing` is NaN along a stretched axis, so that any code which still assumes even cells gives no plausible number.
