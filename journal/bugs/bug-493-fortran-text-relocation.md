# Bug 493: the Fortran module for MPI needed a text relocation

State: fixed

Found by a model, building the manual's example. The linker warned, and with `-Wl,-z,text` it failed. Release 8e7a9b2 doesn't have it.

**Cause.** `c_funloc(post)` was passed by reference, and gfortran puts such a constant in read-only data.

**Fix.** It is passed in a variable.

**Test.** `tests/embed/test_apart.py` now links its Fortran solver with that flag, which failed before.
