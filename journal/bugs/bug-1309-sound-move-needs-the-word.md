# Bug 1309: a move that loses nothing can need `--accept-loss`

State: shown to be impossible

Found by a model, testing the fix of [bug 1126](bug-1126-restore-hides-sound-records.md), which caused it. Three gateways had their own disks, and the job's nodes were killed with their agents. The runbook's move was refused, for records that the backup might lack.

**Cause.** No gateway had seen the attempt end, and `init` couldn't read their stores.

**Why no rule can tell.** Take two histories. In one the nodes are dead at the backup. In the other they are only cut off, and return for a while before the gateways end, with more steps to record.
The backup, the log and this folder have the same bytes in both. So whatever goes on in the first drops records in the second. The refusal stays, since the old bug lost data.

**Test.** A case of `test_records_that_a_move_cannot_read_are_not_left_unasked`, in `tests/launch/test_restored_past.py`, is expected to fail.
