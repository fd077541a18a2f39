# Bug 427: a scheduled group that fails at another command on a resume keeps its old outcome

State: fixed

Found by a model, trying to break the fix of bug 423. The history said that a write was taken back though it stayed, or the reverse.

**Cause.** That fix revised only entries' outcomes. The log revises an action's by itself, and did so only if its status or step differed.

**Fix.** The ranks, the log and the check of a checkpoint now share [one rule for failing alike](../failing-again.md).

**Test.** `tests/found/test_scheduled_group_fails_elsewhere.py`, which was expected to fail, and the scheduled cases of `tests/races/test_failing_again.py`.
