# Bug 1609: a levee across longitude 180 was built everywhere else

State: fixed

A model found it on a mesh in Fiji, with a levee that pyproj had put from 179.989 to -179.993. It raised 2 of its own 40 columns and all 160 others.

**Cause.** Each edge was taken as given, as GeoJSON's standard says.

**Fix.** An edge of between half a turn and a whole one is refused if its short way meets an object that is under half a turn wide. The message gives the numbers to write instead.

**What failed, and what is left.** Taking the short way was considered. But the band from -179 to 179 and the box across the seam have the same four corners, so it would only move the wrong answer.

The first fix also refused a whole turn that rounding had left a little short, which a model noticed.

**Test.** `tests/views/test_layers.py`, on a projected mesh and two in degrees.

**Cost.** None for other regions, whose edges are only measured.
