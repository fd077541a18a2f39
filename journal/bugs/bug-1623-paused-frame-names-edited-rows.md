# Bug 1623: a paused step showed rows that the solver was still writing

State: fixed

One model saw it by reading, and another showed it: 53 of 911 replies had a value that no step ended with. It takes the three calls, a large lent array, and `edit(field, rows)`.

**Cause.** A paused frame copied a lent array only if no frame had named it. After an edit of rows, earlier frames go on naming the array, with the former rows beside it.

**Fix.** It also copies an array that has such saved rows.

**Test.** `test_a_paused_frame_does_not_name_rows_that_the_solver_may_still_write` in `tests/rank/publishing/test_edit_cost.py`.

**Cost.** A pause copies such a field once for each of its frames.
