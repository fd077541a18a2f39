# Bug 11: a stale `-wal` file silently rolled a backup back

State: fixed

A model that tested the operator's tools found it. `cp -a` after each job left the first job's `-wal` file beside the second job's
cleanly closed log. The backup's export had 10 of 20 commands.

SQLite lays any `-wal` file over the database beside it.

A clean close takes the log out of write-ahead mode, and SQLite puts it back before it makes a `-wal` file. So one beside a closed log is
never that log's. Readers leave it out of their copy. The gateway renames it to `-wal.stray`, since it may be the newer of the two, when
an old export has been copied over a crashed log. The [marks](../log-marks.md) refuse that case.

`test_an_earlier_backups_journal_is_not_laid_over_a_closed_log` in `tests/log/test_losses.py` failed without the fix, and now finds all 20.
