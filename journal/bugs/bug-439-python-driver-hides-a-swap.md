# Bug 439: a compiled solver that swaps pointers got stale replies if a Python script drove it

State: fixed

Found by a model, testing compiled solvers. 27 of 40 probes held the step before, with no error. Release 8e7a9b2 has it too.

**Cause.** The library took the script's frames for the solver's, and searched their variables for the array. It watches a field's rhythm only if there are none.

**Fix.** The search for the solver's frames stops at the bridge, so all its users see a compiled solver as one.

**Test.** `test_a_swap_with_no_new_binding_gives_an_error`, in `tests/embed/test_changing_objects.py`, which was expected to fail.
