# Bug 1126: a restore hid sound records in silence

State: partly fixed

Found by a model, testing the fixes of bugs 780 to 808 as an operator. Only the log's file was lost, and the backup had every command. Yet 170 of 198 recorded steps could no longer be read. Release cdf9a99a has it too.

**Cause.** A restored log has a new store, which began as the backup's.

**Fix.** `init` says where they are left. A resume from an earlier checkpoint records them again.

**Tried and undone.** `init` added the old stores to the seed if the marks showed that no command was dropped. A model, testing that, got two wrong answers. The store had the values of a later attempt whose skip the backup lacked. And one bad byte in it gave a false row, or stopped the restore of a sound backup.
A disk that has lost its log can't vouch for its store, so a sound fix needs a checksum on each row, and the log's later attempts.

**Test.** The last in `tests/launch/test_restored_past.py`, of which one case is expected to fail.

**Cost.** None.
