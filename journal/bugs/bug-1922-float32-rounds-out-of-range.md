# Bug 1922: in C, a `float32` parameter was rounded out of its range

State: fixed

A model saw it once, and another repeated it. It took 1e-50 as 0 despite a positive `low`, and 0.999999999 as 1 despite a `high` below 1. The second model also found that `wet = true`, with a default from the solver, became a float and ended a steered solver.

**Cause.** The range was tested before rounding. The solver's default replaced the only sign of the type.

**Fix.** A limit moves inwards to the next float32 if its own float32 is written as another number outside the range. A double whose range holds numbers that become 0 can't be read as a float32. A bool keeps its type.

**Options.** Moving every limit inwards would refuse 0.1 under `high = 0.1`. Rounding the value inwards would make a steered solver differ from an unsteered one whose default is at a limit.

**Test.** The tests of float32 and of bools in `tests/embed/test_declarations.py` failed before.

**Cost.** A `float32` with `high` at 2π no longer takes 2π itself, unless that is its default.
