# Bug 1962: with no room for a copy, `close()` loses a lent field from the last step

State: open

[A review](../registered-memory.md) found it. The solver may write to its lent arrays after `close()`, so closing copies those that the last frames name. With no shared memory for that, queries of the last step are told that the field is gone. Records, tracks and checkpoints don't depend on it.

**Not tried.** The copy could go to [the node's disk](../waiting-on-disk.md). But a frame names a buffer by its offset in the rank's one file, and readers follow a slot that moves while they read, in Python and in C. All of them would need a second file.

**Test.** `test_closing_with_no_room_for_a_copy_keeps_a_lent_field` is expected to fail.
