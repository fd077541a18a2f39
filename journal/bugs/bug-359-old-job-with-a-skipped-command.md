# Bug 359: a job that was taken over with a `skip` replaced the live job's checkpoint

State: fixed

Found by a model, trying to break the fix of bug 315.

**Cause.** That fix let the old job save as long as it lacked no command. But it may also hold one that is now skipped, or hold it at another step. And a checkpoint that is sound when written stops being so if the live job, further back, then gets a command.

**Fix.** `checkpoint()` raises in any job that knows it has been taken over. The counting is deleted. Bug 315's test had let a job with no commands save, and now expects the refusal there too.

**Cost.** A job that is displaced by mistake ends at its next checkpoint, unless it catches the error.

**Test.** `tests/rank/log/test_takeover.py`, which its finder saw fail.
