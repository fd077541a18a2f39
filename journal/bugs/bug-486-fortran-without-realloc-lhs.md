# Bug 486: the Fortran module failed under `-fno-realloc-lhs`

State: fixed

A model noticed it while testing compiled solvers. The module is built with the solver's own flags, and it failed at start-up.

**Cause.** It allocated its strings and arrays by assigning to them, which that flag turns off.

**Fix.** Each has an `allocate` with a `source`.

**Test.** `test_fortran` in `tests/embed/test_calls.py` now builds both ways. With that flag it failed before, on the compiler's warnings of unallocated arrays.
