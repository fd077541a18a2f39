"""Livesteer for C, C++ and Fortran. `shim.c` starts Python inside the solver, and passes each call to `bridge`."""
