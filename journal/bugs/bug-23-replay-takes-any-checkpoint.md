# Bug 23: a replay took a checkpoint of another run, or one that contradicted the log

State: fixed

Found by a model, testing commands, and by another testing the operator's tools. It ended with a checksum that no attempt had had.

**Cause.** A replay had code of its own, which checked nothing.

**Fix.** It reads the log into the same state as a gateway's, and makes the same fork in memory, so it refuses, moves and skips as a resume
would.

**Test.** `test_a_replay_refuses_the_checkpoints_that_a_resume_would`, in `tests/races/test_resumes.py`. It failed before the fix and passes
with it, and so does the finder's script on real processes.
