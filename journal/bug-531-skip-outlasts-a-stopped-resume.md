# Bug 531: a resume with `skip` that then stops has saved the skip for good

State: open

Found by a model, testing as a user. An attempt that skipped a command stopped before that command's step, and the next attempt, with no `skip`, left it out too.

**Cause.** The skip is part of the record that begins the attempt.

**Why it is open.** Saving it later needs a new record, and a rule for checkpoints and crashes in between. The manual says to try a skip in a replay first, which changes nothing.

**Test.** One in `tests/races/test_resumes.py` is expected to fail.
