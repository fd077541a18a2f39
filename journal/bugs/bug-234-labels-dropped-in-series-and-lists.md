# Bug 234: labels were dropped from a Series, a list of rows, and `set(field=, value=)`

State: fixed

Found by a model, trying to break the fixes of bugs 90 and 91. `Series({102: 2, 101: 1})` with `ids=[101, 102]` swapped two gauges, rows in cm were
written as m, and 2 h as 2 s.

**Cause.** Each took a path around the checks: only a named index counted, NumPy drops the attributes of a list's members, and a parameter's unit was looked up under the name `value`.

**Fix.** Any index that seems to hold ids in another order is refused. Lists are searched for labelled members, and a scatter refuses a list whose members have coordinates. The client
turns `field` and `value` into the parameter's name before it checks.

The same tester saw that `scatter(ds.q, ids=ds.id)` from `df.to_xarray()` had come to be refused. Values and ids that share an index now pair up, and an index that only counts
rows is taken for ids only if it holds exactly those given. Another of its leads, a field name with a combining accent that couldn't be saved, came from NetCDF composing names. They are now composed first.

**Tests.** `tests/client/test_arguments.py`, the last three of `tests/client/test_labelled_scatters.py`, and the last of
`tests/export/test_on_a_cluster.py`. Those of the wrong writes, the refusal and the accent failed before, and all pass now.

**Cost.** A filtered table's column, given with `ids` as a plain list, is refused if its index happens to share a number with them.

One more lead was no bug. A 4 by 4 window over a polygon across the longitude seam is wholly masked, because it spans both parts and no sample falls in either. At 10 by 360 it has values.
