# The log: one way to restore and to move a run

## Problem

A model that played an operator found that a run with three gateways was tied to its host names, and that restoring an export didn't bring a run back.
The newest checkpoint was refused, and one notebook that had been left open got everybody's commands refused.

## Design

A backup is the export, which can now also be read from stopped members' disks. `init --resume --from` copies it into the run's folder, and adds a record that begins an epoch.

| Question | Chosen | Rejected |
|---|---|---|
| Who loads it into the store? | Gateways, through the store's ordinary interface, so it works for SQLite and for anybody's etcd | etcd's snapshot tools, which need one more program and serve one store |
| How is the old log kept out? | The new one has its own name for disks, keys, marks and shared memory, and a new secret | Deleting the old disks, which makes a mistaken restore final |
| Which clients are refused? | Those that hold the ack of a lost command. Proofs and births name their epoch | All old clients, which would break every notebook at each move |
| A checkpoint that is newer than the backup | One record stands for the whole gap, and has the checkpoint's hash | Numbering the commands anew, which every checkpoint would contradict |

A gap takes the checkpoint's word. Nothing can show that it continues this backup's commands, beyond its run and the outcomes that both list.

## What it did not replace

The hope was to delete most of the code that repairs etcd. None of it could go without losing something that works today:

| Code | What would be lost |
|---|---|
| Witnesses, pairs and arbiters, about 330 lines | A restart beside a lost member would need a person |
| Marking a disk's last entries committed, in a scratch copy | The last acked record: [1 trial in 6](log-members.md). Reading stopped disks for a backup needs it too |
| Blanking a member's own removal, in that copy | Its disk could neither restart the log nor be backed up. Without it, `test_a_member_that_has_heard_of_its_own_removal_can_restart_the_log` failed |
| Raising the founder's term | An absent member's unacked last record could outrank the acked one at its position. That is argued, not shown: without it, the test of stale disks still passed |
| Reading packs from etcd's file, which writes nothing | A week's log would [start in 20 s, not 12.5](log-staying-quick.md) |

Three ways to do without etcd's private format were weighed on paper only. Acking after a second commit adds a sync to every ack.
Empty stand-in members could elect a lone disk, but need its old addresses. Reading the last record and writing it through the interface leaves `--force-new-cluster` open to [its own fault](https://github.com/etcd-io/etcd/pull/20055) with unsynced commits.

## Versions of etcd

These are from etcd's changelogs. The tests run on 3.4.23, and those of the members have also run on 3.4.16, which is conda-forge's newest. No later series has ever been run.

| Fault | Fixed in | Rule |
|---|---|---|
| A start fails on replaying a promotion | 3.6.4 | Earlier 3.6 is now refused, since every member here is promoted |
| A lone member answers before it has synced | 3.4.21, 3.5.5 | No ack rests on one member. Closing the log did, so a second commit now follows that |
| `--force-new-cluster` leaves a learner | 3.5.25, 3.6.6 | Allowed: the first member to join removes other learners |
| It ruins a member whose database is ahead of its journal | 3.5.36, 3.6.17 | Allowed: it runs only on a copy, and that disk then counts as unreadable |

3.7 stays refused. It no longer loads the snapshot files by which a joiner is watched.
