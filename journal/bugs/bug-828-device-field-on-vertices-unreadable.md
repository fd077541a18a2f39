# Bug 828: in C, a device field on vertices ended the program

State: fixed

Found by a model, testing release cdf9a99a. The first `livesteer_publish` blamed the solver for a shape that it never gave.

**Cause.** `Arrays._shape` gave every field of an unstructured mesh the number of cells.

**Fix.** It asks the mesh how many rows that field has.

**Test.** `test_a_field_on_vertices_has_a_value_for_each_vertex` in `tests/embed/test_device.py`, which failed before.

**Cost.** None.
