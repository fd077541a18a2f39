# Bug 500: points were read by position if their labels ran down a table, or were in a coordinate that is no index

State: fixed

Suspected by a model, testing the clients, and reproduced by another. A table with the rows y and x, given as `via`, made a line through other points.

**Cause.** Only the index of the last axis counted as labels.

**Fix.** A table whose rows are all named for axes, and whose columns aren't, is transposed. A DataArray with no index takes its labels from a coordinate of text.

**Test.** `test_labels_count_down_a_table_and_in_any_coordinate` in `tests/client/test_labels.py`, which failed before, at the table.

**Cost.** A box with such a coordinate is refused, as one with an index is.
