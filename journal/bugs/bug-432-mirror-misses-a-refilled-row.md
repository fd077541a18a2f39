# Bug 432: a lent static field missed a row that was freed and refilled between two kept steps

State: fixed

Two models noticed it while reading, and a third showed it in one process. Replies held the row's old patch until the sweep found it, and the status then blamed the solver.

**Cause.** A row that a rank doesn't own may be filled with no `edit`. The frames' own copy of the field looked for such rows by comparing the layouts of two frames, and so missed a row that both owned.

**Fix.** The copy follows every layout as it is set. That costs a pass over the rows at each regrid, for fields that have such a copy.

**Test.** `test_a_row_that_was_freed_and_filled_between_two_frames_is_shown` in `tests/rank/publishing/test_edit_cost.py`, which failed before.
