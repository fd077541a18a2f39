# Bug 1962: with no room for a copy, `close()` lost a lent field from the last step

State: fixed

[A review](../registered-memory.md) found it. The solver may write to its lent arrays after `close()`, so closing copies those that the last frames name. With no shared memory for that, queries of the last step were told that the field was gone. Records, tracks and checkpoints didn't depend on it.

**Fix.** The copy then goes to [the node's disk](../waiting-on-disk.md), and the slot's offset says so. Readers already follow a slot that moves, and now map that file in its place. They find it by a link in shared memory, which takes no page and outlasts an agent. If the disk has no room either, or the file is removed, the field is reported as gone.

We had put this off, believing that readers in C would need a second file too. Only Python's reader looks at offsets.

| Weighed, and not built | Why not |
|---|---|
| Hand the agent a file with no name | It would clean up after itself, but be lost if that agent restarted, or was down |
| Map the solver's array as private | It would part the array from the pages that MPI or a GPU has registered |

**Test.** `test_closing_with_no_room_for_a_copy_keeps_a_lent_field` failed before, and so did its counterpart on real processes in `tests/system/test_exits.py`.

**Cost.** Only in that case, `close()` waits for the write and its sync. The file stays in the run's folder until an agent starts there with those frames gone.
