# The log: slow disks, and a week of commands

All runs here had every process on three cores of a busy machine, and etcd 3.4.23.

## Slow disks

With syncs of 100 ms, three gateways acked ten times slower than one. `python -m experiments.log_slow_disks FOLDER 100,100,100` sends 4 commands a second, at random times, through all three. Each row is one run.

| Change | Commands | p50 | p90 | p99, ms |
|---|---|---|---|---|
| None | 200 | 917 | 2,539 | 3,957 |
| One gateway writes for all, and resends wait for the disks | 200 | 457 | 1,188 | 2,304 |
| etcd flushes its database with its snapshots, not ten times a second | 200 | 156 | 216 | 1,078 |
| Gateways act on the first reading of the sync time, not the second | 600 | 146 | 211 | 237 |

The limit is two syncs: the one under way, and the command's own. The slowest ack of the last run took 522 ms. That run was longer, so its start weighs less.
I had blamed the gateways' races alone, but etcd's flushes cost about as much.

A disk that turns slow is noticed after 2 to 4 s, and acks can take over a second until then. With only one member slow, the leader moved off it, and p90 was 13 ms; the slowest ack took 1.9 s.

An errand is only a hint, and its sender finds the answer in the log. A call with a reply would need every error on the wire, and a rule for who may write.
Errands are used only above 10 ms a sync, so that a busy first gateway can't delay the others on fast disks. That threshold was not tuned.

## A long log

`experiments/log_long.py` makes 2.5 million commands in 5 million records, which are 1.3 GB. A start is timed from the roles' launch to the first ack in the resumed run.

| What | SQLite | Three members |
|---|---|---|
| Cold start | 3.9, 4.0 and 4.9 s | 20.3 and 21.5 s |
| The same, when members read one pack at a time | | 49 s, and then a resume that gave up |
| Restore and start | 18.5 s | 42 and 48 s |
| Backup from stopped disks | 68 s | 93 s |

Opening used to decode every record. A snapshot now has a checksum of them all, which SQLite's records are compared with in bulk. Gateways leave that check to the run's own members, which trust each pack's checksum.
The snapshot also lists the entries that name arrays, for which each gateway used to read the whole log again. These changes were not timed apart.

**Three members miss the 15 s.** About 16 s pass while each reads its disk. One alone took 9.3 s: 0.7 to copy it, 1.2 to start etcd, and 7.4 to read it. Separate machines have not been timed.
etcd hashes the same database in 0.05 s, so comparing members' hashes is the next thing to try.

The first restore onto etcd was unfinished after 170 s. All three gateways loaded the backup at once, and none loaded its snapshot.
