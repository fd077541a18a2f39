# Bug 1918: ParaView 5.11 crashed on VTKHDF files of adaptive meshes

State: fixed

A model found it, testing release 0.3.0. It crashed on 9 of 14 random meshes with several levels.

**Cause.** The crash is in the reader's search for a box's parents. It comes only if a box lies outside the bounds of the coarser level, as it may when patches tile the domain.

**Fix.** Each level gets a few hidden cells, at most two for each axis, that widen its bounds to those of the next. Whole hidden parents would add up to a third to the file.

**Test.** `tests/paraview/test_files.py` opens 120 random meshes in ParaView 5.11, and compares their means. It crashed before.

**Cost.** With the search for cells with no value, saving 4 million cells in 4,096 boxes went from 0.14 s to 0.26 s. In 4 boxes it stayed at 0.1 s.
