# Bug 348: when a rank was killed under MPICH, the other ranks sometimes ran on for ever

State: fixed

A model found it when `python -m faults abacus-resumes --seed 770203` could not resume, since the old job was still running. Killing a rank of seven in a loop hung at the fourth try.
With MPICH 5.0.2 and no steering, none of 30 jobs hung, and 2 of 30 did with the launcher's shell around each rank.

**Cause.** MPICH's proxy kills the other ranks when it reaps one that died of a signal. The shell, which the launcher gained after 8e7a9b2, turned that death into an exit with status 137. The proxy usually
ends the job anyway, presumably because it sees the rank's socket close first.

**Fix.** After a crash, SIGKILL or an unasked SIGTERM, the shell dies of the same signal. None of 40 kills then hung.

**Test.** `test_a_ranks_shell_dies_of_the_signal_that_ended_the_rank`, in `tests/launch/test_mpi.py`. It failed before, and passes.
