# Arrays too large for the log

New bathymetry is 256 MB, and has to be as durable as any acked command. etcd takes values of about a megabyte, and keeps
all of them in one database. So the log holds a SHA-256, and the bytes are files on the gateways.

## Who says that it is durable

The client could upload and then vouch for the array in its command. But the command may be resent to another gateway,
and a client shouldn't be what keeps promise 2. So the gateway that logs the command checks for itself that a majority
has synced the file, fetching it first if need be. Meanwhile it answers "unavailable", and the client resends.

The check of values has to be synchronous, and a gateway can't map 256 MB without its resident size showing it. So it
reads the file once in blocks of 1 MiB, and keeps each block's least value, its greatest, and one that is not whole. The
ordinary checks pass for those only if they pass for all.

The fault campaign found that a command whose upload had been on a wiped disk was refused as a bad request. The refusal
was safe, but blamed the caller. It is now `Overloaded`: never applied, and worth sending again.

## A full store refuses

Evicting the oldest applied array would bound the disk with no refusals. But a resume from an earlier checkpoint needs
that array, and gateways don't know which checkpoints exist. An acked command would then be lost. So logged arrays stay,
and past a quota new ones are refused before the ack.

## Reaching every node

From three gateways with links of 0.1 GB/s, 1,000 copies of 256 MB would take about 14 minutes, and later commands would
wait for all of it. That is arithmetic; I didn't run it. So a gateway serves two nodes and refers each later one to an
earlier one, two to a parent. Nodes forward bytes as they arrive. If a parent fails, its child goes to a gateway. This
has run with up to 8 nodes.

## Times

A float64 array of 4,096 by 8,192 (268 MB) over 2,000 patches on 8 ranks, twice each, on a heavily loaded machine:

| Cluster | Ack | Applied | Gateway's memory | Another client's slowest probe |
|---|---|---|---|---|
| 1 gateway, 4 nodes, agents unpaced | 1.0, 1.6 s | 1.8, 2.5 s | 55 MB | 41 ms |
| 3 gateways, 8 nodes, agents unpaced | 1.7, 2.3 s | 2.5, 3.5 s | 72 MB | 32 ms |
| 1 gateway, 4 nodes, agents within the budget | 0.7, 0.8 s | 48, 67 s | 55 MB | 508 ms, and then a refusal as overloaded |

The last row is the price of the 5%: receiving, hashing and forwarding all count against it, and each node takes the
whole array. Sending a node only the part under its patches would be far cheaper. But patches can move between the
fetch and the step that applies it, and a simulation's own command may read any of the array.

## Resumes and replays

At first rank 0 broadcast all of a script's arrays when the run opened, so every rank held them all. Now each is
broadcast as its command applies. My first version of that chose by digest. A rank that was staged the same array again
before it had applied the scripted one would then have entered a broadcast that a slower rank skipped. I saw that by
reading, and it now counts the script's own entries, which are the same everywhere.
