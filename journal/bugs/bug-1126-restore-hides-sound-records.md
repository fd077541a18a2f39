# Bug 1126: a restore hid sound records in silence

State: fixed

Found by a model, testing the fixes of bugs 780 to 808 as an operator. Only the log's file was lost, and the backup had every command. Yet 170 of 198 recorded steps could no longer be read. Release cdf9a99a has it too.

**Cause.** A restored log has a new store, which began as the backup's.

**Fix.** `init` adds the old stores to the seed, but only their [checked rows](bug-1300-damaged-records-read-as-sound.md), and only those of attempts that the restored log knows. It takes the old log's later attempts along first, if it can.
If anything must stay behind, it [refuses](../restores-lose-nothing-unasked.md) until the operator accepts that.

**Tried first, and undone.** `init` added the old stores to the seed if the marks showed that no command was dropped. A model, testing that, got two wrong answers. The store had the values of a later attempt whose skip the backup lacked. And one bad byte in it gave a false row, or stopped the restore of a sound backup.
A disk that has lost its log can't vouch for its store, so a sound fix needs a checksum on each row, and the log's later attempts.

**The rest** was [bug 1311](bug-1311-move-after-a-started-rehearsal.md).

**Test.** `tests/launch/test_restored_past.py`.

**Cost.** A restore reads the backup's records once more, and copies the newer ones.
