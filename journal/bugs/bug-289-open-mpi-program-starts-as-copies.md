# Bug 289: `livesteer run --ranks 2` started a program built with Open MPI as two separate copies

State: fixed

A lead that a model repeated with conda-forge's Open MPI 5.0.11: each copy printed "rank 0 of 1", and the status was 0.

**Cause.** The interpreter's own `mpiexec`, which is pip's MPICH, was always preferred.

**Fix.** If `ldd` shows that a program on the command line uses Open MPI, the launcher beside that library is taken, or else one on the PATH that says it is Open MPI's. With none, the run is refused.
The same program then printed ranks 0 and 1 of 2.

**Limit.** A program that only a script names isn't seen. Start such a script with your own `mpiexec`.

**Test.** `tests/launch/test_mpi.py` failed before, and passes now.
