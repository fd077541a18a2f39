# Bug 191: with `livesteer run -- mpiexec ...`, a signal killed the ranks unsaved

State: fixed

Found by a model, testing the operator's tools. Ctrl-C killed Open MPI's ranks before they had saved, and SIGUSR2 ended an MPICH job.

**Cause.** Only the command's own process was signalled, and `mpiexec` takes that as an order to abort.

**Fix.** That of [bug 124](bug-124-ctrl-c-kills-the-solver.md), which was being written at the time: MPI's launchers are passed over, whoever started them.

**Tests.** `tests/launch/test_surroundings.py`. Its Open MPI case is skipped where that isn't installed, and passed with conda-forge's.

**Cost.** None beyond bug 124's.
