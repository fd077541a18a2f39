# Bug 1493: a restore took records of dropped commands, through a copy's marks

State: fixed

Found by a model, testing the fixes of bugs 1310 and 1311. The fix of [bug 1126](bug-1126-restore-hides-sound-records.md) caused it in a new folder, and that of [bug 1311](bug-1311-move-after-a-started-rehearsal.md) in the original. No release has it.

**How.** A backup was taken in a copy of the folder, and five more commands applied. After the restore the history had 3 additions, and the series ended at 8.

**Cause.** `init` compared the copy's log, but took the stores that the copy's marks name, which are the original's.

**Fix.** It takes those only if it has read the original's log.

**Test.** `test_a_copys_marks_bring_no_record_of_the_originals_later_commands`, in `tests/launch/test_restored_past.py`.

**Cost.** None.
