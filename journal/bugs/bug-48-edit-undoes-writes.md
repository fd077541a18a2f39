# Bug 48: `edit` and stock commands undid the solver's own writes

State: fixed

The project's own records admitted it, and a model, testing with solvers of its own, showed it. A cell that the solver had written
without `edit` went back to its old value, and so did a ghost row of points, which needs no `edit`.

A lent static field had spare buffers, which were caught up only in the rows that had been announced. The spares are deleted: [an
edit copies everything](../memory-edits-keep-the-array.md), which is the cost. Testing for ghost rows would have mended only the
second case.

`test_an_edit_of_some_rows_keeps_what_the_solver_has_written_to_others` and
`test_a_command_keeps_the_ghost_rows_that_the_solver_has_filled` in `tests/rank/bindings/test_own_memory.py` fail on the old code, and both
scripts pass. Our first drafts of those tests passed there too, because they edited too often for a spare to be reused.
