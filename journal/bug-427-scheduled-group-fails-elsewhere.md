# Bug 427: a scheduled group that fails at another command on a resume keeps its old outcome

State: not reached

Found by a model, trying to break the fix of bug 423. The history says that a write was taken back though it stayed, or the reverse.

**Cause.** That fix revises only entries' outcomes. The log revises an action's by itself, and only if its status or step differs.

**Test.** `tests/found/test_scheduled_group_fails_elsewhere.py` is expected to fail.
