# Bug 181: A probe on a cell's low edge read the cell below

State: fixed

Found by a model, testing clients and files. With cells of 49, the columns at 0, 49, 98... were 0, 0, 1...

A position was multiplied by a rounded density, and 49 * (1 / 49) is below 1. It is now multiplied by the count and
divided by the extent, in Python and in C, which is exact for whole numbers. The views' test oracle had copied the same
rounding, and was changed likewise. The cost is a division for each row and column of a window, and for each sample of a
line.

The tester's test in `tests/views/test_positions_on_a_cluster.py` failed before and passes now.

This fix caused [bug 230](bug-230-round-position-reads-cell-below.md), whose fix replaces it and removes the division.
