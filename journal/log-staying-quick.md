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

**Three members missed the 15 s.** About 16 s passed while each read its disk. One alone took 9.3 s: 0.7 to copy it, 1.2 to start etcd, and 7.4 to read it. Separate machines have not been timed.

A second try, on a host with a load of 35 to 50, made one member's read quicker, but not the start of three on three cores:

| Change | One member reads its disk, s |
|---|---|
| None: 16 packs a request | 7.9 |
| A pack ends with its records' tags and a checksum, so it isn't unpacked; 32 packs a request. Timed under uvloop, unlike the row above | 4.8 |
| Four requests at once | 4.0 |

Cold starts took 19.9 s with the first change, and 21.2 and 19.4 s with both; one at a load of 66 took 36.9 s. I had blamed Python's unpacking, but etcd spends 3.4 CPU s on each member's JSON, and three members share the cores.
`GOGC=800` gained nothing clear. etcd hashes its database in 0.05 s, but stopped members' revisions differ. Only the founder's disk needs reading whole, which would save two thirds here, and nothing on separate machines.

The first restore onto etcd was unfinished after 170 s. All three gateways loaded the backup at once, and none loaded its snapshot.

## Reading the packs from etcd's file

Each member had etcd send its database of 380 MB as JSON, over TLS, only to checksum it and keep 8 bytes a record. It now reads the packs from the database file, in `log/bolt.py`.
The file is only a hint. etcd still lists the packs, and sends any page of them with one that the file lacks, has unsound, or has from an earlier release. Nothing stored has changed, and old packs are read as slowly as before.

These are all the cold starts timed, of one log, on three cores of a host with a load of 45 to 64. The steps were those of `log_long`, with each process's CPU time sampled.

| Series | Through JSON, s | From the file, s |
|---|---|---|
| First | 23.1, 24.0 | 16.3, 12.8 |
| Second | 13.6 | 12.2, 10.1, 8.7 |
| By turns | 17.9, 19.2, 21.0 | 10.1, 14.3, 13.0 |
| Median | 20.1 | 12.5 |

**Seven of eight meet the 15 s, and none is near the aim of 3.** The second series shows how much the host varies. Retiring the old folders, after the first ack, fell from 8 to 15 s to 1.5 to 4.6.

| Where the seconds go | The start of 23.1 s | That of 12.8 s |
|---|---|---|
| Nine Python processes start, and each member copies its disk | 5.6 | 5.0 |
| Each starts etcd on its copy, and reads it whole | 12.5 | 3.4 |
| The founder starts etcd again | 1.9 | 1.6 |
| A second member copies the log, and votes | 2.1 | 2.2 |
| Gateways open the log, the solver resumes, and a command is acked | 1.0 | 0.6 |

Three further steps are not built. A member could read the original file while it copies it. It could clone its disk, where the file system allows. And a joiner whose records match the founder's could keep its own database.
The last changes the rule that a restarted disk never votes, so it needs the seeded tests first.
