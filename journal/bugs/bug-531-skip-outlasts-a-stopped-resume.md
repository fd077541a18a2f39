# Bug 531: a resume with `skip` that then stops has saved the skip for good

State: fixed

Found by a model, testing as a user. An attempt that skipped a command stopped before that command's step, and the next attempt, with no `skip`, left it out too.

**Cause.** The skip was part of the record that begins the attempt.

**Fix.** That record lists it in `Control.skipping`, which the next attempt drops. Any outcome of that entry or a later one makes it history, in the same record, so nothing that depends on the skip is saved without it.
A checkpoint of that attempt can bring the news too. What a skip does to actions waits with it, so a skipped cancellation stands until then.

Ranks used to pass a skipped entry as soon as the one before it had applied. Their next checkpoint then held the skip, long before the command's step, and resuming from it would have shown the bug again.
They now wait for its step, unless a new command is due behind it.

**What stays.** A schedule that the checkpoint holds is behind the attempt already, so its skip is saved at once, like a cancellation.

**Tests.** In `tests/races/test_resumes.py`, `tests/races/test_resumed_schedules.py` and `tests/log/test_resume.py`.
