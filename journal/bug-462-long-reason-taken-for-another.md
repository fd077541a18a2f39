# Bug 462: a group that fails with a long message is taken back in a replay, though the run kept it

State: not reached

Found by a model, trying to break the day's fixes in the ranks.

**Cause.** The fix of bug 429 caused it. `gist` cuts a message before it strips its numbers, so where the words end depends on their lengths.

**Test.** `tests/found/test_failed_group_with_a_long_reason.py` has a case that is expected to fail.
