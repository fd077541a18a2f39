# Bug 1069: a track hung a job that had Python ranks and compiled ones

State: fixed

A model found it, testing the fixes. Release cdf9a99a has it too.

**How.** The last `checkpoint()` never returned.

**Cause.** Ranks with mpi4py exchanged shares by `Alltoall`, and compiled ones by broadcasts.

**Fix.** They first agree on whether all can do the former. Python ranks also broadcast plain bytes now, as compiled ones do.
Under MPICH 5.0.3, such a job aborts in its first broadcast unless all ranks ask for one thread level, as with `MPI4PY_RC_THREAD_LEVEL=single`. With that, the tester's job saved and ended. Open MPI was not run again.

**Test.** `tests/rank/collectives/test_mixed_exchange.py`.

**Cost.** One reduction for each exchange.
