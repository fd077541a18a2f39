# Bug 902: `nonfinite` counted one NaN twice on a face, and four times on a vertex

State: partly fixed

A model found it, testing release cdf9a99a. Somebody who watches a blow-up spread was told two or four times its size.

**Cause.** The kernel scans once for each corner of the cells, so it counts the parts of cells that a value fills.

**Fix.** The parts are divided by the number in a cell, and rounded up. That is exact where a value has cells that count on all sides, also if patches or nodes share it, and it is 0 only if there is no such value.

**What is left.** A value with a cell on one side only counts half: on a wall, beside a hole or another level, or at the edge of a `where`. So eight NaNs along a wall read 4, which the release had right.

| Other ways, weighed and not built | Why not |
|---|---|
| Count only each cell's low corner | A NaN on the high wall would read 0 |
| Count each patch's array once | A shared face counts twice, so the answer would depend on the layout |
| Send the places of those on patches' edges, and merge them | It is exact. But in a blow-up of two million patches, the reply would be too large just when it is wanted |
| Weigh walls in the kernel, or ask about each wall apart | It cures walls and nothing else. One adds native code, and the other up to 26 questions |

**No small reply can be exact.** A face between two nodes counts if either node's cell beside it meets the `where`, and each node knows only its own cells. So the count is the size of the union of two sets that are held apart,
which needs about a bit for each shared face, on every boundary between nodes. Only native code could list those at the kernel's speed. `nonfinite` is 0 exactly when there is none, and `nonfinite_position` is right.

**Test.** `test_each_nan_on_a_face_or_a_vertex_counts_once`, in `tests/views/grids/test_nests.py`. Its case of a whole wall is expected to fail.

**Cost.** The undercount above.
