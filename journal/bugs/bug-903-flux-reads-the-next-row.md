# Bug 903: far from the origin, `flux` read the wrong row at corners

State: fixed

A model found it, testing release cdf9a99a. With cells of 0.1 m in UTM coordinates, a diagonal gave -6 one way and 10 the other.

**Cause.** Each sample was moved 1e-7 of a cell along the line, to get past a corner. The allowance for rounding that keeps an edge an edge grows with the coordinates, and swallowed that. A shallow line moved even less across its rows.

**Fix.** Each axis has its own nudge, which grows with its coordinates as that allowance does. Crossings are counted from the first, so they stay evenly spaced, as the kernel takes them.
A larger nudge along the line was not enough: for a line that nearly follows an edge it has no bound.

**Test.** `test_lines_through_corners_read_the_same_cells_at_any_origin`, in `tests/views/test_flux.py`.

**Cost.** None. The line moves by about 0.1 µm at a northing of 6,000 km.
