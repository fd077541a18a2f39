# Bug 581: a run that was asked to end could be killed as it exited

State: fixed

Found by a model. Two trials of six ranks published their last step and then ended with status 9, with no message but mpiexec's. Their last line of output was lost.

**Cause.** The launcher walked each rank's ancestors and then signalled it, one rank after another. In a busy launcher that took 25 ms a rank. The solver stops when any rank is told, so it had finished before the last was.
Python drops its signal handlers before mpi4py finalizes, so that rank died, and mpiexec killed the rest. One busy thread beside the launcher showed it at the first try.

**Fix.** The ranks are chosen first, and then signalled in one loop that does nothing else. A launcher that loses its core within that loop for a whole step could still be late.

**Not chosen.** Stopping the ranks around the signal would close that too. But any thread of a stopped process may take the signal when it wakes, and a Python solver that sleeps would then not hear it.

**Test.** The last in `tests/launch/test_signals.py`.
