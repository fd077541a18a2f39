# Bug 173: A window of an int64 field, scattered back, overwrote the cells that it lacked

State: fixed

Found by a model, testing clients and files. `to_xarray` left 0 in missing whole numbers, and marked them
only in a coordinate.

They are now NaN, as in other types. If a float would round the values they stay whole, and a scatter refuses them by
that coordinate.

The tester's test in `tests/client/test_arguments.py` failed before and passes now.
