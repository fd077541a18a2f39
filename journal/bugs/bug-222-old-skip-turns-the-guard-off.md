# Bug 222: after any old skip, a start that lacked an object lost a confirmed command for good

State: fixed

Found by a model, trying to break the fixes of resumes. The command was revised to `deleted`, which is final, so a right resume never applied it.

**Cause.** A missing object raises `UsageError` unless a skip may explain it, and every skip of the run's past counted.

**Fix.** Only a skip that this `attach` was given counts, once it has been passed, and only if the checkpoint is from before it. If an attempt with a
skip dies before it meets the consequence, the next one raises, and is told to give that skip again.

**Not done.** Deciding revised refusals afresh would heal any such loss, but a client may have been told of the refusal.

**Test.** `test_a_start_that_lacks_an_object_loses_no_confirmed_command`, in `tests/rank/log/test_closings.py`. Its finder saw it fail, and it passes now.
