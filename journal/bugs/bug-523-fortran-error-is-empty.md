# Bug 523: under `-fno-automatic`, the Fortran module's error messages are empty

State: fixed. See [the rules for compiled solvers](../compiled-contracts.md). The rest of this page is from before them.

Found by a model, testing the module under other flags with gfortran 12.2. `livesteer_error()` is empty, and a call with no `stat` stops with no reason given. Release 8e7a9b2 has it too.

**Cause.** Not settled. With that flag, the compiler seems not to pass the length of that function's result back to its caller.

**Test.** `tests/found/test_fortran_error_without_automatic.py` is expected to fail.
