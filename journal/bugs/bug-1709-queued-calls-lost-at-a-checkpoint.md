# Bug 1709: calls that were still in a request's queue at a checkpoint were `applied`, and lost in a resume

State: fixed

A model listed it among the contracts, where only the checking mode warned of it.

**Cause.** The queue is the library's own, but no checkpoint held it.

**Fix.** `Progress.calls` holds the queues, and `request` refills each as it is declared again. Calls with the effect `"stop"` are left out, since a resumed run must not stop again. Calls of a request that has not been declared again pass on to the next checkpoint. [Bug 1710](bug-1710-calls-that-rank-0-lacks.md) has what is left.

**Test.** `test_a_checkpoint_holds_the_calls_that_the_solver_has_yet_to_take`, in `tests/rank/commands/test_batches.py`, failed before.

**Cost.** A checkpoint grows by the arguments in the queues. A solver that saved its queues itself now gets those calls twice, which the changelog says.
