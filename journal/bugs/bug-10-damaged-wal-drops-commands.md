# Bug 10: a damaged `-wal` file silently dropped acked commands

State: fixed

Two models found it, one testing commands and one the operator's tools. After a crash and one wrong bit in the `-wal` file, the export,
the gateway and a resume all went on with 10 of 20 commands.

SQLite ends a write-ahead log at its first bad frame, and can't tell damage from a torn write. Nothing else knew where the log ended.

[Marks](../log-marks.md) now do. Readers and the gateway refuse a log that lacks the marked record. The gateway checks before it changes
anything, and never closes that connection, since closing would fold the short `-wal` file and delete it. So the files can still be mended.

Opening used to start at the snapshot, so older damage showed only in an export or a resume, after more acks. It now reads every
record. A damaged snapshot is rebuilt from the records, where it used to refuse the log.

`tests/log/test_losses.py` flips a bit in the header, the middle and the last commit, sees the refusal and that both files are
unchanged, flips it back, and finds all 20. It failed without the fix.

Cost: opening takes time in proportion to the log. A log that an earlier release left after a crash has no mark, so its first opening is not guarded.
