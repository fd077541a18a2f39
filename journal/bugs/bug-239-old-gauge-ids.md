# Bug 239: a Saltmarsh log of 8e7a9b2 with two default gauge ids in one group replayed to another checksum

State: fixed

Found by a model, trying to break the fixes of resumes. The fix of bug 87 caused it.

**Cause.** The default id changed for logged commands too.

**Fix.** `steering.log_format` tells a handler that its command is from an earlier release, and Saltmarsh then gives the ids that it gave. A log made by 8e7a9b2
itself now replays to the same checksum in both releases.

**Test.** `test_gauges_that_an_earlier_release_made_together_are_replayed_with_the_ids_that_it_gave`, in `tests/saltmarsh/test_steered.py`, written with the fix. It replaces the
finder's, which ran the old Saltmarsh on the new library. That writes a log which no release has, and which can't be told from a new one.
