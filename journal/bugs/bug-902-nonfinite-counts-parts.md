# Bug 902: `nonfinite` counted one NaN twice on a face, and four times on a vertex

State: fixed

A model found it, testing release cdf9a99a. Somebody who watches a blow-up spread was told two or four times its size.

**Cause.** The kernel scans once for each corner of the cells, so it counts the parts of cells that a value fills.

**Fix.** If the field or the `where` is staggered, `nonfinite` is true or false. A number that can't be exact is no longer given.

**The first fix** divided the parts by the number in a cell, and rounded up. A value with a cell on one side only then counted half, so eight NaNs along a wall read 4.

| Other ways, weighed and not built | Why not |
|---|---|
| Count only each cell's low corner | A NaN on the high wall would read 0 |
| Count each patch's array once | A shared face counts twice, so the answer would depend on the layout |
| Send the places of those on patches' edges, and merge them | It is exact. But in a blow-up of two million patches, the reply would be too large just when it is wanted |
| Weigh walls in the kernel, or ask about each wall apart | It cures walls and nothing else. One adds native code, and the other up to 26 questions |

**No small reply can be exact.** A face between two nodes counts if either node's cell beside it meets the `where`, and each node knows only its own cells. So the count is the size of the union of two sets that are held apart,
which needs about a bit for each shared face, on every boundary between nodes. Only native code could list those at the kernel's speed. `nonfinite` is 0 exactly when there is none, and `nonfinite_position` is right.

**Test.** `test_nonfinite_on_faces_and_vertices_is_true_or_false`, in `tests/views/grids/test_nests.py`.

**Cost.** Nobody can watch the size of a blow-up on such a field by this figure. A test against 0 works as before.
