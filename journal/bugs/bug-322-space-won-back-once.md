# Bug 322: log members at their quota won back space only once

State: fixed

A model saw it with a lowered quota, and another reproduced it: the second time that the quota was reached, writes stopped for good.

**Cause.** A member tidied once in its life, so that a log which is truly full would not be defragmented without end.

**Fix.** It tidies whenever something has been written since the last time. A full log takes no writes, so that still ends.

**Test.** `test_members_restart_at_their_quota_and_win_back_what_space_they_can`, in `tests/log/test_members.py`, now fills the quota again. It timed out before, and passes.
