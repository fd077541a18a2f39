# Bug 86: The 2,047th `attach` failed

State: fixed

A model found it with a sweep that attaches in a loop under MPICH. Each `attach` duplicated the communicator, and nothing freed it.

In Python the duplicate is freed by `close()`, by a refused `attach`, and when an exception leaves the `with` block. A later `agree` uses the solver's own
communicator. In C and Fortran, where a process has one run at a time, each attach frees the duplicate of the run before, so `livesteer_comm` is unchanged.

`tests/rank/log/test_mpi_endings.py` attaches 2,100 times in each of those Python ways and in C, and fails on the old code. The script passes. The Fortran
example builds and runs, but I ran no sweep in Fortran. A Python run that is dropped without closing still keeps its duplicate.
