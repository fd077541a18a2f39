# Bug 302: rounding chose a scatter's column where centres lay on its edges

State: fixed

Found by a model, testing the clients, with values at the cells' corners. Some columns were written twice and others never.

**Cause.** The index was cut off from a quotient that should have been whole.

**Fix.** It allows for eight units of rounding in the box's corners, so the element that starts there is taken, as for samples. Commands that ran under an earlier format keep the old arithmetic, so their logs replay as they ran.

**Test.** `test_a_scatter_from_the_cells_corners_takes_each_column_once` in `tests/client/test_arguments.py`, which its finder saw fail.
