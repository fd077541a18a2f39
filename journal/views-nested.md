# Nested levels, silent nodes and overlapping patches

**Problem.** Three wrong answers had one cause: a node can't know by itself which of its cells count.

- With a finer patch's node frozen, a partial line showed the coarse 1.0 for 9.0, unmasked. Probes, windows and minima did the same.
- The manual's own `WetArea` counted covered cells, since only stock views were told of finer patches.
- Two patches that overlapped were summed twice, in a reply that claimed to be whole.

The second round of a nested reduction also checked only that it saw as many finer patches as the first. That was enough
while both rounds read one frame. At the boundary they read different steps, and a patch that has moved keeps the count.

## Choice

Both rounds now bring back the outline, and the gateway compares fingerprints. A box's fingerprint is the product, over its
axes, of a hash of its high edge less a hash of its low edge. These add up to the same number however the same cells are cut,
so a migration or a new split costs no round, and a real change costs one. A simulation's own views are wrapped in the same two
rounds, and their masks leave out what is covered. The gateway does not remember outlines between queries, so a nested
reduction always waits for two boundaries. A remembered guess would usually save one.

**Silent nodes.** I had planned to mask only the tiles that a silent node last covered. But patches move, so an old cover proves
nothing about the step that answers. The cover is therefore used only if the node reported that very frame, as when the whole run has
stopped. Otherwise only the finest level is believed. In the case above that masks all 64 samples, where 16 are really in doubt.
It is the honest answer, and a poor picture.

**Overlap.** Checking each table after each regrid would cost every rank a sort, and would still miss patches on two ranks. So the gateway decides:

| Mesh | Evidence | Extra cost |
|---|---|---|
| Tiled | The areas add up to more than was asked about, or, for reductions, to just that with the wrong fingerprint | None |
| Tiled, with holes in the region | The areas prove nothing, so a sum is asked again with its outline | One more round, for sums and areas only |
| Nested | A sweep over the outline, which is there anyway | None |

Three cases go unnoticed. A window or line can meet an overlap and a larger hole, and then shows one of the overlapping
patches. An outline of over 100,000 boxes is not swept. And a reply that is proved whole by some nodes doesn't wait for another that holds a copy.
