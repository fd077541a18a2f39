# Bug 19: the effects of commands that `close()` applied were lost

State: fixed

Found by a model, testing commands, and by another testing solvers. A resumed run kept its old timestep, and its replay didn't.

**Cause.** `close()` returned nothing, and checkpoints kept no effects.

**Fix.** `close()` returns them, and `livesteer_caused` answers for it. Effects that nobody could be given, as when a `with` block closes,
go into the checkpoint. See [closing-is-recorded](../closing-is-recorded.md) for why not both.

**Test.** `test_closing_returns_its_effects_once_and_a_replay_gives_them_before_the_next_step`, in `tests/races/test_resumes.py`, and
`test_effects_that_the_with_block_could_not_return_are_given_to_the_resumed_run`, in `tests/rank/log/test_endings.py`. It failed before the
fix and passes with it, and so does the finder's script on real processes.

**Cost.** A solver must look at what `close()` returns. One that ignores it is no better off than before. `tests/embed/test_closing.py`, written after the fix, covers C.
