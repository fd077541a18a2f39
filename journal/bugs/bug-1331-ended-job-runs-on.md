# Bug 1331: a rank said that it was ending the job, and the others waited for ever

State: fixed

A model saw a test time out once, and another reproduced that in 1 of 2,184 runs. Release cdf9a99a has the same code.

**How.** A rank ends the job if a failed handler has left the others in a collective, or if only some have passed `last`. It said so and exited, but `mpiexec`, its proxy and the other rank stayed.

**Cause.** It exited with status 1. MPICH's proxy overlooks that if it reaps the rank before it sees the rank's socket close. With a child that keeps that socket open a little longer, a bare MPI program hung in both tries. It ended in both with SIGKILL, and with `MPI_Abort`.

**Fix.** Both places call `end_job`, which kills the rank. `MPI_Abort` would come from a second thread, which the solver's MPI may not allow, and other communicators have none.

**Cost.** The launcher reports signal 9, after the rank's own message. A rank under a script that doesn't `exec` it is still seen to exit, so the race remains there.

**Test.** `test_ranks_that_a_failed_handler_has_left_in_its_collective_are_ended[survived]`, in `tests/rank/log/test_history.py`, hung before. The first case then ended in all of 1,481 runs. In that solver, bug 719's slow rank now sleeps for 30 s and not 3, so that a stalled host can't make its expected failure pass. Another model checked that.
