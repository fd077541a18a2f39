# Bug 251: real disks were set aside for a log that lacked one acked record

State: fixed

A model suspected it from reading, and a test then showed it. All members started on copies that lacked only the last command, as after a forgotten `--data`.
One was given its real disk back. It joined the others and set that disk aside as `last-unacked`, so the next restart had 2 commands of 3.

One extra record is what a leader's death leaves, and the disk can't say whether it was acked. The [marks](../log-marks.md) can. A member that is ahead
by exactly one record now reads those in the run's folder. If one names that record, the folder goes on counting, and the next restart of all goes back to it.

Keeping every such folder would need no marks, but could bring back a record that the log had done without.

`test_a_disk_that_is_ahead_by_one_acked_record_is_not_set_aside` in `tests/log/test_member_disks.py` failed before. A member whose run's folder has no
such mark still sets the disk aside as `last-unacked`.
