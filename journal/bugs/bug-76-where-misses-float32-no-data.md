# Bug 76: `where` couldn't leave out float32's no-data value

State: fixed

Found by a model, testing queries. `bed != -3.4028235e+38` held for the cells that had that value, so a minimum was
-3.4e38.

A threshold for a float32 field was rounded to float32 only below 1e38. It is now rounded up to where float32 ends. The
tester also saw `n > 1e18` miss 10^18 + 1 on a point set, where NumPy compared in float64. A whole threshold for a whole
field is now an integer, however it is written.

Two tests in `tests/views/test_mesh_cases.py` failed before and pass now, as does the case that showed it.
