# Bug 377: a resume applied a write before the effect of a command that its sender had seen applied

State: fixed

Found by a model, checking clients' records. A client waited for `drain`, and then set a level. The resume applied both at one step, and the solver, which drains after `apply`, wiped the level.

**Cause.** New commands could join the last batch that a resume repeats.

**Fix.** They wait for the next boundary. They also wait if the checkpoint holds effects that the solver has yet to be given. Stamping the newest saved step on each command would have missed closing's commands, which move.

**Cost.** One step, once in a resume. If the run closes at that very step, closing still applies them, after the solver's work.

**Test.** `tests/rank/log/test_repeats.py`, which its finder saw fail. The wait for a checkpoint's effects has no test of its own.
A test in `tests/races/test_resumes.py` had used the old behaviour to spoil a checkpoint, and now shows that it can't.
