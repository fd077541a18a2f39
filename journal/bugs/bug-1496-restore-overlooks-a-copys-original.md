# Bug 1496: a restore by way of a copy overlooked its original

State: fixed

Found by a model, testing the fixes of bugs 1310 and 1493. A backup was taken in an up-to-date copy of the folder, and the run then went on in the original. The restore exited with 0, without 2 commands and 47 rows. That is older than those fixes.
After an export in such a copy, it lost 41 of 81 rows. The fix of [bug 1493](bug-1493-a-copys-marks-bring-later-records.md) caused that.

**Cause.** `init` read the copy, and not the folder that it was copied from.

**Fix.** It reads that too, first. A copy's export, which has no records, never counts as whole by itself.

**Test.** `test_a_restore_by_way_of_a_copy_keeps_what_its_original_has_gained`, in `tests/launch/test_restored_past.py`.

**Cost.** Going back to a copy's state needs `--accept-loss` while its original is in reach, as for any older backup.
