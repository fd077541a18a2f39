# Bug 410: after `close()`, only rank 0 of a job that was taken over refused its checkpoint

State: fixed

Found by a model, trying to break the fix of bug 359, with a file for each rank.

**Cause.** A rank stops reading its node's mailbox as it closes.

**Fix.** Closing first asks whether any rank knows of a takeover, and all remember that.

**Cost.** One reduction, and rank 0's look at the run's folder.

**Test.** `tests/rank/log/test_takeover.py`, which its finder saw fail.
