# Bug 1126: a restore hid sound records in silence

State: fixed

Found by a model, testing the fixes of bugs 780 to 808 as an operator. Only the log's file was lost, and the backup had every command. Yet 170 of 198 recorded steps could no longer be read. Release cdf9a99a has it too.

**Cause.** A restored log has a new store, which began as the backup's.

**Fix.** If the marks show that no command is dropped, `init` adds what the old stores hold. Otherwise those may show commands that are no longer the run's, so it says where they are left.

**Test.** The last in `tests/launch/test_restored_past.py`.

**Cost.** `init` copies those records.
