# Bug 560: a rank that died before its first step, while the others hung, was not noticed

State: partly fixed

Shown by a model, testing as an operator. One of two ranks exited with 7 before `MPI_Init`, MPICH's `mpiexec` waited for the other, and no restart came.

**Cause.** Restarts went by the status, which said `waiting` until a step was published. Before `attach`, no agent knows of a rank at all.

**Fix.** The status says `dead` once an attached rank has died, step or no step. Until a rank attaches, `run --ranks` reads the statuses that its keepers report.

**What stays.** `tend` runs the user's own launcher, so before `attach` only that launcher knows of a death. The same goes for an `mpiexec` inside `run`'s command.
A limit on the time to attach would end solvers that are only slow to read their input.

**Tests.** In `tests/launch/test_restarts.py`, and one that is expected to fail in `tests/launch/test_tending.py`.
