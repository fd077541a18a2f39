# Bug 416: a folder copied without its `-wal` file and marks exported with no error

State: fixed

A model, testing the operator's tools, saw such an export lack the newest commands.

**Cause.** Only replays had the check of [bug 316](bug-316-plain-copy-replays-nothing.md). The export is a cleanly closed file, so it passed that too.

**Fix.** An export refuses a log whose header says that it was in use, if it has no `-wal` file and no mark, beside it or in the run's folder.
A gateway still opened it, which is [bug 451](bug-451-gateway-opens-a-parted-log.md).

**Test.** `test_a_copied_run_folder_is_exported_whole_or_refused`, in `tests/log/test_operating_copies.py`.
