# Bug 484: the CSV of the console's map held 10,000 of 12,000 points, and didn't say so

State: fixed

Found by a model, testing the fix of [bug 472](bug-472-csv-omits-total.md).

**Cause.** That fix added the column `total` to an answer's CSV only. The map saves its own table.

**Fix.** Both use one function. Plots, the only other tables that are saved, are never cut from a list.

**Test.** `test_the_csv_of_a_map_that_lacks_points_has_their_total` in `tests/client/test_labels.py`, which failed before. The finder's script passes.

**Cost.** None.
