# Bug 1305: `backup` in a gateway's own copy trusted the other members' files there

State: fixed

Found by a model, testing as an operator. The folder was copied for a new member, which was later down for five commands. A backup of the stopped run in that copy exited with 0 and had 4 of 9. Release cdf9a99a has it too.

**Cause.** The copy held all members' marks, disks and records, as of the time of copying.

**Fix.** A mark holds its file's inode. If some marks are copies while others are in use, the first gateways' files don't count towards a majority. The folder's inode was weighed instead, but a folder may be copied whole before any role starts.

**Test.** The last in `tests/system/test_backup.py`.

**Cost.** Such a backup needs the members running.
