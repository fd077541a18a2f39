# Bug 465: if the third log member dies while it copies, a restart of another stops commands

State: not reached

Found by a model, trying to break the log's new rules for two voters.

**Cause.** The fix of bug 420 caused it. A dead learner is kept for about 70 s, and meanwhile only its word lets the log be founded again.

**Test.** `tests/found/test_two_members_without_the_third.py` has a case that is expected to fail.
