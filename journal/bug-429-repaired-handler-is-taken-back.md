# Bug 429: a group is taken back again on a resume, though its changed handler now builds on the write

State: not reached

Found by a model, trying to break the fix of bug 423.

**Cause.** The fix of bug 369 makes a group that fails at the same command do as it did before, without looking for edits.

**Test.** `tests/found/test_repaired_handler_builds_on_a_taken_back_group.py` is expected to fail.
