# Bug 518: after a resume, a waiting action ends as `deleted` though its object is still there

State: fixed

Found by a model, trying to break the fix of [bug 499](bug-499-cycle-still-loses-an-acked-write.md), which caused it. A solver's start-up deletes a name and declares it. Its first attempt replaced the object later, and the resumed one doesn't.
Release 8e7a9b2 loses the action too.

**Cause.** `Doubts.add` rewrites the waiting schedule's key because the log shows a later object, and checkpoints keep that key.

**Why the fix stays.** Bug 499 lost acked writes in every cyclic solver, which the release didn't. This needs a resume that departs from the first attempt.

**Weighed, and not built.** Without the prediction, each such resume with an action waiting would be refused as unclear.

**Test.** The first in `tests/found/test_object_that_a_resume_keeps.py` is expected to fail.

**Since format 4,** [the log states each fact](../history-states-facts.md). Such a `delete` is always refused, and no schedule's key is rewritten. The cases are in `tests/races/test_history.py`.
