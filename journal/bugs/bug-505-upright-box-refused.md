# Bug 505: on a 2-D mesh, a box named (xmin, zmin, xmax, zmax) was refused

State: fixed

Found by a model, testing the fix of [bug 483](bug-483-named-box-and-listed-layers.md), which caused it.

**Cause.** z was taken for the third axis, though the box had only two.

**Fix.** If four numbers name two axes and the second is z, those are the mesh's two.

**Test.** `test_a_box_whose_numbers_are_named_is_read_by_its_names` in `tests/client/test_labels.py`, which failed with these names before.

**Cost.** Such a box with z first is still refused, since it doesn't say which of the mesh's axes z is.
