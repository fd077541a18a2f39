# Bug 520: a write for a later object reaches the earlier one, if a resume skips the replacing command

State: fixed

Found by a model, trying to break the fix of [bug 499](bug-499-cycle-still-loses-an-acked-write.md), which caused it. A solver's start-up deletes a name and declares it. A command has it replace the object, and a write for the new one is acked while the run is dead.
The resume skips the first command, and the write applies to the old object, where it should be `deleted`. Release 8e7a9b2 does that too.

**Cause.** `Doubts.key_now` ignores that the resume skips anything.

**Weighed, and not built.** Leaving keys alone after any skip would bring bug 499 back for each cyclic solver that skips a command. The two kinds of solver make the same calls.

**Test.** The second in `tests/found/test_object_that_a_resume_keeps.py` is expected to fail.

**Since format 4,** [the log states each fact](../history-states-facts.md). Such a `delete` is always refused, and a waiting write keeps its key. The case is in `tests/races/test_history.py`.
