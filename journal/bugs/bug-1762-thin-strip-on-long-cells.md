# Bug 1762: on very long cells, a short strip with holes is `applied`

State: tried and failed

A model saw it on an unstructured mesh whose cells were 30 times as long as wide. A strip that crossed 30 of them, and was 0.9 of one wide, had two holes. Meshes of boxes have it too.

**Cause.** [A gap](../thin-writes.md) counts only if the part that it cuts off is long and narrow, and that is judged in the mesh's units. In those the strip is about as wide as it is long.

**What was tried.** The same test was run in units of cells, on meshes of boxes. These are the shares that were reported, among 300 random placements of each shape. The strips are those of the 300 that had holes.

| A cell's length to its width | Strips, in the mesh's units | In cells | Tilted squares of ten long cells, in the mesh's units | In cells |
|---|---|---|---|---|
| 1 | 100% | 100% | 0 | 0 |
| 3 | 84% | 100% | 0 | 0 |
| 10 | 0 | 100% | 0 | 42% |
| 30 | 0 | 100% | 0 | 80% |

So it finds every such strip, but most ordinary polygons become `partial`, since a square's corner is a long spike in units of cells. That would leave `partial` with no meaning on those meshes.
What tells a hole from a tip is whether written cells lie beyond it. A rank of an unstructured mesh can't know that, since they may be another's.

**What holds.** A hole that is not reported is within three and a half cell lengths of a free end. A line has no holes, but is only for meshes of boxes.

**Test.** `test_a_strip_with_holes_is_partial_on_cells_that_are_30_times_as_long_as_wide` in `tests/commands/test_edge_cases.py` is expected to fail.
