# Bug 1123: a power cut after a restore or a branch emptied its tracks and checkpoint

State: fixed

Found by a model, testing the fixes of bugs 780 to 808 as an operator.

**Cause.** Those files were never synced.

**Fix.** They are, before cluster.json is written.

**Test.** The second in `tests/launch/test_restored_past.py`.

**Cost.** `branch` waits until its checkpoint is on the disk.
