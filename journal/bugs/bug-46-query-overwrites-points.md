# Bug 46: A read-only query overwrote the solver's points

State: fixed

Two models found it, one testing queries and one testing with solvers of its own. A derived field's function that works in its
argument, as in `depth[depth < 1e-3] = 1e-3`, changed the solver's array when the ranks answered a `max`.

`PointsPieces.column` passed the live arrays, and converting float64 to float64 copies nothing. It now passes copies. We read the
other paths to a derived function: the mesh kernels fill a new buffer for each input, and `take` and stacks index with arrays, so
all had copies already.

`test_a_derived_function_that_works_in_its_argument_gets_a_copy` in `tests/rank/bindings/test_own_memory.py` failed before and passes now,
as does the tester's script. It costs one copy of each input for a reduction over a derived field of points.
