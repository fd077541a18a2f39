# Bug 1755: after a restore from a backup older than the checkpoint, the log listed the wrong forcings

State: fixed

The journal admitted it. `active()` lacked the forcings that the lost commands had begun, and listed those that they had ended. Anybody could end those, or cancel a lost schedule, and lost schedules and alarms held no place.

**Cause.** The log works all that out from its entries, and it has only placeholders for the lost ones.

**Fix.** The record that admits the gap now carries `InForce`: the schedules, forcings and alarms of the checkpoint, with their users and boxes. The log starts from that. The checkpoint's commands themselves are not stored, since a thousand of them could take 256 MB.

The first version worked that out in the log, and passed its test there. But rank 0 strips a checkpoint of its series and arguments before sending it, so on real processes every forcing looked ended. Rank 0 now makes the summary, if the log has been restored.

**Test.** `tests/log/test_acting_after_a_restore.py` failed before. A test in `tests/system/test_several_users.py` had pinned the empty user, and now wants the real one. Another there has a forcing.

**Cost.** If those have over 4,096 writes in all, each keeps one box for each field, so that they fit in a record. A checkpoint from before format 7 doesn't name a forcing's user, so only the owner can cancel a lost one of those.
