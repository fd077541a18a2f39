# Bug 431: a point labelled y, x was read as x, y

State: fixed

A model noticed it while reading the clients, and another showed it: a probe at a pandas row with `y` before `x` gave the value of another cell.

**Cause.** Labels were heeded for a scatter's values, and units for points, but a point's own labels were dropped as it became a list.

**Fix.** The names on a Series, a table's columns, a DataArray, a named tuple or a NumPy record put a point, or a line's `via`, in order. `lat` and `lon` are refused for an object that isn't in degrees, and so
are names that leave the order in doubt. Numbers with no known name stay where they are.

**Test.** `tests/client/test_labelled_points.py`, which failed before.
