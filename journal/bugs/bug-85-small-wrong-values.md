# Bug 85: `agree(-inf)` was NaN, and assigned parameters kept the wrong type

State: fixed

A model found both with solvers of its own.

The ballot sends NaN as minus infinity, since a minimum over NaN depends on the order of the ranks. When that comes back, one more reduction now tells which
it was. Other steps pay nothing.

A number that the solver assigns to a parameter now takes the declared type, or raises `UsageError`, as 2.5 does for an `int`, though [only before the first boundary](bug-246-fraction-for-whole-parameter.md). A checkpoint's numbers
are restored unconverted, so that an old one still opens.

`test_agree_tells_minus_infinity_from_nan` and `test_a_number_that_the_solver_assigns_takes_its_parameters_type` in `tests/races/test_agreement.py` fail on the old code, and the script passes.
