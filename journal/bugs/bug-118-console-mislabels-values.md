# Bug 118: The console's tables and plots had wrong units, unmarked magnitudes and stale values

State: fixed

Found by a model, testing the console.

| Shown | Cause | Now |
|---|---|---|
| A field `length` in mm, as metres | Names of stock results came before declared units | Declared units come first, and an own view's names mean nothing but `position` |
| A vector's magnitude under its name | The plot didn't know of columns | `\|velocity\|`, also in the readout and CSV |
| Rounded int64 | Converted on arrival | Converted only to paint |
| A remade gauge, with the old one's values | Only the id was compared | A point that had stood still and is now elsewhere starts afresh, unless its series overlaps the plot |

Points have no incarnation, so one that never stands still, and is replaced between two samples, can't be told from one that moved.

Three tests in `tests/console/test_values.py` failed before and pass now.
