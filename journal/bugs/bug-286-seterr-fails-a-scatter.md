# Bug 286: the solver's `np.seterr` failed a stock scatter halfway

State: fixed

Found by a model, testing with solvers in ordinary styles. The tail of a Gaussian underflowed as it was cast to float32, so one rank raised and the other wrote.

Only `add` set NumPy's error state aside. Now every stock command does, as a whole. The solver's own handlers keep the solver's state.

`test_a_scatter_applies_whole_in_a_solver_that_raises_on_floating_point_errors` in `tests/rank/bindings/test_ordinary_styles.py` failed before.
