# Bug 821: on a globe, the part of a region beyond the seam was dropped

State: fixed

Found by a model, testing release cdf9a99a. On a mesh from 0 to 360 with `unit="degrees"` and no `crs`, a polygon from 8 W to 2 E selected 18 of its 90 cells, and a `set` there was `applied`.
Boxes had the same fault, even with a `crs`.

**Cause.** Areas took such a mesh for a globe, by `globe_of`, while regions asked only for its `crs`. Boxes were never compared with the seam.

**Fix.** Regions ask `globe_of` too, so the polygon is wrapped. A box that stands for cells which it doesn't hold is refused. It is not wrapped, since a handler may count on its bounds,
and a box in 3-D has no polygon. A window may still reach over the edge, as it shows what is there as missing.

**Tests.** The last two of `tests/views/test_reprojection.py`, which failed before.

**Cost.** Two comparisons for each box. A box that overshoots one end of a globe, and doesn't reach the other, must be trimmed.
