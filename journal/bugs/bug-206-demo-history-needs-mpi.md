# Bug 206: without MPI, a demo's history couldn't be served as the manual says

State: fixed

Found by a model, testing the operator's tools. `livesteer run --resume --stay -- true` said that MPI was needed.

**Cause.** `run` took the last start's count of ranks, and so started `true` under `mpiexec`. Saltmarsh had started those ranks itself.

**Fix.** The folder records whether its ranks needed MPI. If they didn't and there is none, the count isn't taken over. Doing so whenever MPI is missing would
silently resume a user's parallel code on one rank. For a demo of an earlier release, give `--ranks 1`.

**Test.** The test of a demo's history in `tests/launch/test_surroundings.py`.

**Cost.** None.
