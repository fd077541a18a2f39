# The log: a week of commands in bounded memory and a small etcd

## Problem

A week at 4 commands a second is 2.42 million commands. At that rate nothing is batched, so each has one record and
its outcome another. HTTP and the command line also make a new client for each command.

## etcd

`python tests/log/measure.py FOLDER space` logs 10,000 such commands, with 182-byte bodies. The weekly figures are
extrapolated from that; no week was run.

| | Bytes a command | A week |
|---|---|---|
| etcd's file with no compaction (records, head, packs and snapshots) | 1,200 | 2.9 GB, over the default 2 GiB |
| Packs: up to 1,024 records under one key, with zlib | 152 | 370 MB in about 4,700 keys |
| SQLite, uncompressed | 432 | 1.0 GB |

After compaction etcd used 2.95 MB in all: 1.5 MB of packs, and a part that doesn't grow with the log (one snapshot,
and the records since it). So the run's own members, with an 8 GiB quota and automatic compaction, last about 20
weeks. At the quota etcd refuses writes, so commands get `unavailable`; reads and exports still work. Large commands
change the sum: the quota holds about 30,000 incompressible entries of the largest size, 256 KiB.

Packing is private to the etcd store and keeps every record, so a gateway that is far behind needs no separate way to
install a snapshot. Dropping old entries was not an option, because a replay needs all of them.

## Reopening

The writer of every 4,096th record (sooner for large ones) stores a snapshot. A gateway that passes such a record
while opening stores it too, since its writer evidently died first; a seeded test showed that gap. The 20,000-record log reopened in 41 ms
from SQLite and 206 ms from etcd, and neither time depends on the log's length. There is no index: each record says how
many entries came before it, and bisection found 100 old entries in 3 ms and 16 ms.

## Forgetting clients

The table holds 16,384 clients. Dropping one raises a horizon to the position of its last record. A client was born
before all of its own records, so a dropped one is always born before the horizon, and strangers born before the
horizon are told `forgotten`. Gateways needn't agree on whom they have dropped, as each answers from a consistent state.

The price is that a client that connected long ago, and has sent nothing, is also told `forgotten`, and takes a new name.

A near miss: I first encoded with msgspec's `order="deterministic"`, which sorts dictionaries. A snapshot would have
lost the table's order, clients would have been dropped by name, and the horizon could have moved back, letting a retry
apply twice. It showed only because that mode rejects integer keys. The horizon is now a maximum, and a test covers the order.
