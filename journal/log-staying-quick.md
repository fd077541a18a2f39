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

A second try, on a host with a load of 35 to 50, made one member's read quicker, but not the start of three on three cores:

| Change | One member reads its disk, s |
|---|---|
| None: 16 packs a request | 7.9 |
| A pack ends with its records' tags and a checksum, so it isn't unpacked; 32 packs a request. Timed under uvloop, unlike the row above | 4.8 |
| Four requests at once | 4.0 |

Cold starts took 19.9 s with the first change, and 21.2 and 19.4 s with both; one at a load of 66 took 36.9 s. I had blamed Python's unpacking, but etcd spends 3.4 CPU s on each member's JSON, and three members share the cores.
`GOGC=800` gained nothing clear. etcd hashes its database in 0.05 s, but stopped members' revisions differ. Only the founder's disk needs reading whole, which would save two thirds here, and nothing on separate machines.

The first restore onto etcd was unfinished after 170 s. All three gateways loaded the backup at once, and none loaded its snapshot.
