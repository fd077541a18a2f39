# Bug 488: if shared memory was emptied just before an attempt's first step, clients were told that the run had no objects

State: fixed

Found by a model, checking clients' records under faults. It lasted until the ranks' next ballot, and under 8e7a9b2 for good.

**Cause.** The rank's list of objects could not be written. The agent still read its frame, but took the objects from that only if it lacked the node's board too.

**Fix.** It does so whenever it has read no list.

**Test.** `test_objects_are_listed_though_shared_memory_was_emptied_just_before_the_first_step` in `tests/frames/test_emptied_shared_memory.py`, which failed before.
