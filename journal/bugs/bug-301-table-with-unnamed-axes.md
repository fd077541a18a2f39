# Bug 301: a table's positions were ignored if its axes had no names

State: fixed

Found by a model, testing the clients. A north-up survey of one corner, as `read_csv(index_col=0)` leaves it, was stretched upside down over the whole mesh.

**Cause.** Only named axes made a DataFrame count as labelled.

**Fix.** One whose labels are numbers, or text that reads as numbers, is refused unless they only count from 0. Taking rows for y was rejected: `pivot` gives either order.

**Test.** `test_a_table_labelled_with_positions_is_written_there_or_refused` in `tests/client/test_arguments.py`, which its finder saw fail.
