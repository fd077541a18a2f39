# Bug 512: on a 3-D mesh, a box named (xmin, zmin, xmax, zmax) was applied as x and y

State: fixed

Found by a model, testing the fix of [bug 505](bug-505-upright-box-refused.md), which brought it back.

**Cause.** That fix took z for the second axis of any box with four numbers, whatever the mesh.

**Fix.** It no longer does so for a 3-D object, where such a box is refused.

**Test.** `test_a_box_whose_numbers_are_named_is_read_by_its_names` in `tests/client/test_labels.py`, which failed with these cases before.

**Cost.** None.
