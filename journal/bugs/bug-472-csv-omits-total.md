# Bug 472: the console's CSV of a cut list omitted its total

State: fixed

Suspected by a model, testing the clients, and reproduced by another. A layout of two patches with a limit of 1 was saved as one
row, with no sign of the other.

**Cause.** Only the table was saved, and `total` is shown beside it.

**Fix.** A list that is shorter than its `total` gets that as a column.

**Test.** `test_a_csv_of_a_cut_list_has_its_total` in `tests/client/test_labels.py`. It failed before the fix and
passes with it.

**Cost.** None.
