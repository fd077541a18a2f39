# Bug 285: with parameters on rank 0 only, another rank's checkpoint lost a confirmed `set`

State: fixed

Found by a model, testing solvers.

**Cause.** A rank saved only the parameters that it had declared, though it is sent what commands make of the others.

**Fix.** It saves those values too. Raising was not an option, since many solvers call `checkpoint()` everywhere and write only rank 0's. Values that the solver itself assigns are known only
to the ranks that have the object, and `checkpoint()` isn't collective, so the manual says to save rank 0's then.

**Test.** `test_any_rank_may_write_the_checkpoint`, in `tests/rank/bindings/test_ordinary_styles.py`. Its finder saw it fail, and it passes now.
