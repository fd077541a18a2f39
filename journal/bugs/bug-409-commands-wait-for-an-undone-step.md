# Bug 409: after a `skip` had moved an action earlier, new commands waited for its old step

State: fixed

Found by a model, trying to break the fix of bug 358. The run ended before that step, so an acked command never applied.

**Cause.** The last action's saved step was stamped on each new command for good, and the ranks fixed it as they attached.

**Fix.** The stamp is deleted. The ranks hold new commands until each saved action has run again, or its step has passed.

**Test.** `tests/rank/commands/test_schedules.py`, which its finder saw fail.
