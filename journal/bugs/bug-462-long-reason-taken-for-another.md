# Bug 462: a group that fails with a long message is taken back in a replay, though the run kept it

State: fixed

Found by a model, trying to break the day's fixes in the ranks.

**Cause.** The fix of bug 429 caused it. `gist` cuts a message before it strips its numbers, so where the words end depends on their lengths.

**Fix.** The cut has to stay, since a receipt may have made one already. The words of a message that was cut now need only begin the other's. `nan`, `inf`, blanks and commas go with the numbers, since an array's text has more or fewer of them on another layout.

**Tests.** `tests/rank/commands/test_undo.py`, which was expected to fail, and `tests/core/test_failing.py`, which cuts at every byte.
