# Bug 466: with the third log member gone, restarting the other two seconds apart stops commands

State: not reached

Found by a model, trying to break the log's new rules for two voters.

**Cause.** Both forget their pair before founding, and note the new one only once the partner votes.

**Test.** `tests/found/test_two_members_without_the_third.py` has a case that is expected to fail.
