# Bug 1710: a checkpoint lacks the queued calls of an object that rank 0 has not declared

State: open

A model found it by reasoning, while fixing [bug 1709](bug-1709-queued-calls-lost-at-a-checkpoint.md).

**Cause.** The solver saves rank 0's checkpoint, and only ranks that have the object have its queue.

**Fix.** None yet. A plain `checkpoint()` waits for no other rank, so rank 0 can't learn which calls the others have taken. With `together=True` one more exchange could bring them, and that has not been tried. It stays a contract, and the checking mode warns.

**Test.** `test_a_checkpoint_holds_the_calls_of_an_object_that_rank_0_lacks`, in `tests/rank/commands/test_batches.py`, is expected to fail.

**Cost.** None.
