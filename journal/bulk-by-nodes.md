# Nodes write their own Zarr chunks

Through gateways, 20 GB takes at least a minute on a link of 0.3 GB/s. A cluster's file system takes it from all nodes at once. With `by_nodes=True` the pin, leases, streams and failover are as in any gather,
but a stream carries only the patches' tables, each once its values are written. The client then finishes the store as it always did, so the format is unchanged, and the store has no name or metadata until it is whole.

## Where nodes' shares meet

Zarr's chunks are regular, and shares are not. I weighed four ways, and built only the last.

| Way | Why not |
|---|---|
| An array for each node, or padding | Another format, and 1,000 arrays for a reader to join |
| Two nodes write into one file | On NFS, two machines that write one page can lose bytes. And a node would open files that it had not made |
| The bytes at the edges go through the stream | A second path for values, with both failure modes |
| **Each node writes its part of such a chunk as a file, and the client joins them** | The client copies a chunk for each node, so chunks must be small |

A chunk is a 128th of a node's share, from 512 kB to 16 MB. For 20 GB the client then copies 0.8% of the bytes at 128 nodes, and 2.5% at 1,000.

The writer belongs to the pin, not to a stream. If it were the stream's, a gateway's death would start a second writer beside the first, and a late one could write a later step's values into a finished store.

## Who may write where

An agent runs as the run's owner, and a client may be anybody with a token. So the owner names one folder. A node walks down from it by descriptors, follows no link, and opens files only with `O_EXCL`.
It also needs to find a file named after the gather, whose name only the client and the run know. That proves that the folder is shared, and that the client can write there itself, so a watcher's token gives no new right to any folder.

## Measured

`python -m experiments.bulk_scale --tls --ended --by-nodes --gb 2 --nodes 4`, to a local disk with two cores for the agents: 0.83, 1.12 and 1.15 GB/s. Agents spent 1.05, 0.63 and 0.60 CPU seconds a GB, about as for sealing and sending, and the client 0.2 to 0.3.
So it lifts the link's limit and not the budget's: on one machine it gains nothing. At 0.6 s a GB, 1% of 1,024 cores would pay for 17 GB/s.
The client's finishing of a 20 GB store from 1,000 nodes, faked with 32,000 sparse files, took 5.9 s under a profiler, of which joining was 3.8. That is the next limit. No shared file system was at hand, so NFS and Lustre are untested.
