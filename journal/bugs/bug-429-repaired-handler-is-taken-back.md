# Bug 429: a group is taken back again on a resume, though its changed handler now builds on the write

State: fixed

Found by a model, trying to break the fix of bug 423.

**Cause.** The fix of bug 369 made a group that fails at the same command do as it did before, without looking for edits.

**Fix.** It does so only if it [fails alike](../failing-again.md), and a resumed handler has not called `edit`. Otherwise it is judged afresh, and its outcome is revised.

**Test.** `tests/found/test_repaired_handler_builds_on_a_taken_back_group.py`, which was expected to fail, and `tests/races/test_failing_again.py`.
