# The log: etcd members whose disks may be old

## Problem

Raft is safe only if disks never forget. I tried it on etcd 3.4.23: ack 10 commands, copy member 1's disk, stop member
0, ack 20 more, stop the rest, restore member 1's copy, and start 0 and 1 on their disks. They elected a leader and
served a log of 10. One bad disk of three lost 20 acked commands, with no error.

## Options

| Option | Why not |
|---|---|
| Recognise an old disk, by a counter or file times | A restored image restores the evidence too |
| Remove and re-add every returning member | Right while the others have a quorum, and used then. After a power loss nobody has one |
| With no quorum, start whoever is there on their disks | The failure above |
| Wait for all three, then start all on their disks | The old disk can still vote for the lagging one before the good one campaigns. Also, an old disk may hold an identity that has since been removed |
| Wait for all three, and `--force-new-cluster` on the furthest | It drops entries that the disk doesn't know to be committed, and followers learn of a commit after the client does. Killing all three just after an ack and wiping the leader lost that command in 1 trial of 6 |
| **The same, after marking the furthest disk's whole log committed** | Chosen. No loss in 6 trials, nor in the soak below |

The last needs about 100 lines that read etcd's write-ahead log, and append one record to it. That ties us to an
internal format, which I have tried only on 3.4.16 and 3.4.23. Committing the furthest log's tail is what a leader
elected with that log would do. The record also sets a term above any that a member has seen, so that disks from
before the restart never rank above disks from after it.

A founder is at first the only voter, and an ack then would rest on one disk. So it starts on a private port, writes a
`closed` key that every gateway transaction checks, restarts on the real port, and removes the key once a second voter
has caught up. A new run starts in the same way, from three empty disks, so this path is used daily.

Waiting supervisors answer on etcd's own client port. That needs no third port, and holding the port shows that the
member's earlier etcd is dead.

## What it costs

- With one machine gone, a restart of a second stops commands until the third member is started again, if only with an
  empty disk. Plain Raft would carry on, and would be right only if the restarted disk was current.
- Every restart copies the whole log.
- On an idle machine with a small log: 1.3 s to start, 0.6 s for one member to rejoin, and 2.0 s after all three were killed.

## What went wrong

- Two members that asked to join at once cost 3 s, because Raft silently drops a membership change proposed during
  another. They now go in index order.
- Killing the leader five times in 3 s made a healthy member conclude that the quorum was lost. Each election failed
  the one read that had waited for it, and the next read ran into the next election. The result was a needless but safe
  restart of all three. A failed read is now repeated at once.
- A joining etcd sometimes answered nothing for 5.8 s. I believed that its first proposal was dropped. The next section has the cause.

## How soon a member is back

`python -m experiments.log_faults FOLDER kill` hits each member in turn while three gateways take 20 commands a second. All
runs had two cores, and 2 ms round trips from `experiments/delayed.py`.

| Members are hit | Slowest ack when the leader goes; a follower, s | Votes again after, s |
|---|---|---|
| Before: killed 6 s apart, with a log of 1,000 to 3,000 Raft entries | 0.65 to 0.74; 0.10 to 0.25 | 1.2, growing with the log to 1.8 |
| Before: frozen for 3 s | 0.65 to 0.81; 0.10 to 0.22 | 0.1 from the thaw |
| Before, with a snapshot every 500 entries: killed 4 s apart | Up to 49 | 5 to 53 |
| Now: killed 4 s apart | 0.47 to 0.84; 0.08 to 0.19 | 1.1 to 1.3 for the leader; 0.6 to 0.8 |
| Now: killed and wiped 3 s apart | 0.66 to 1.0; 0.21 to 0.25 | 0.9 to 1.3 |
| Now, with elections after 200 ms in place of 400 | 0.48 to 0.63; 0.20 to 0.24 | 0.8 to 1.2 |

The third row was meant to shorten the replay, and showed the 5.8 s pause on demand. etcd serves only once it has applied the
entry that announces it. A joiner proposes that entry just as the leader is making its snapshot, so the snapshot often holds it,
and the joiner waits for a timeout that no setting shortens. The next kill then finds one voter. Any log of more than 5,000 entries,
or ten minutes of steering, was open to this, though three kills at that length on busy cores did not meet it.

So the supervisor now starts a joiner's etcd again as soon as the snapshot is installed. It is still a learner on its own new
disk, and has never voted. With that, frequent snapshots keep the time to rejoin from growing with the log's entries, and the path is used daily.

A returning supervisor also parsed its whole write-ahead log, in Python, before it asked the others. It now does that only when
they don't both answer as running, or take 3 s to let it in. This was found by reading, and its gain was not timed.

Shorter elections gained about 0.15 s and would still miss the aim of 250 ms. They double the heartbeats, and an election needs two syncs within
the timeout, which a shared file system may not give. So they were not kept.

Killing a member every 0.8 s takes two at once. The log was closed throughout, and took commands 4.7 s after the last of nine kills.

## Soak

Three seeds of 90 s, with three gateways appending throughout. Each round killed one to three members, wiped or rolled
back at most one disk, and often killed members again in mid-recovery: 71 faults, 34 of them during a recovery. Every
acked command was in the final log once, in order, at its index. The slowest return to three voters took 15.7 s; the
two slow cases that I traced both had the pause above.

These were process kills, which keep unsynced writes. Real power loss has not been tried.

## Credentials

etcd's passwords don't protect the peer port, so both ports use mutual TLS. The authority's Ed25519 key is derived from
the run's secret, so each process makes its own certificate, and `cluster.json` stays the only file to distribute.

## At the quota, and other formats

Founding writes a `closed` key, so members at their quota never restarted. The founder now compacts, defragments and disarms the alarm.
That was not enough, which a test with a 3 MB quota showed: a joining member replays every old revision, outgrows the quota itself and raises the
alarm again. So each voter also tidies its own disk, once in each life. If the log is still full, the alarm stands in for `closed`.

The same test hung on etcd 3.4.16, and passed on 3.4.23. Over its quota the older one refuses even a transaction that only reads, so
"a full log can still be exported" had been false there. Reads now fall back to plain ranges at one revision. That release also caps JSON
answers at 4 MiB, so a read sizes itself by the last, and asks for one record when it is refused.

A write-ahead log that could not be parsed used to count as an empty disk, and three of those would have started a new log over the
old one. Such a member now can't take part in founding, though it may still join a quorum of the others.

## Certificates that name a user

With authentication on, etcd's JSON interface refuses any client certificate that has a CommonName, even beside a password. That is
deliberate: the interface calls gRPC with the server's own certificate, so it can't vouch for the client's name. The source of 3.4.23 has no
setting for it, and [a request for one](https://github.com/etcd-io/etcd/issues/17025) was closed as stale. At first I only made the error name the cause.

| Option | Why not |
|---|---|
| gRPC for every run | It would add two large packages to every install, for a rare case |
| `aetcd`'s client | It takes one host, and version 1.0 opens only channels without TLS |
| gRPC whenever a certificate has a CommonName | Without authentication those work today, and would then need the extra |
| **`grpcio` with `aetcd`'s messages, once etcd has refused the certificate** | Chosen. Protobuf's own JSON mapping turns our requests into those messages, so resending, errors and the store are shared |
