# What a byte of bulk data costs

A gather ran at 1.6–2.4 GB/s and lengthened the step by 11–33%. A 268 MB scatter took a minute to apply on the ranks'
cores. Both are now rationed by the budget, so a cheaper byte is also a quicker transfer.

The figures are from six cores of a 32-core AMD EPYC virtual machine, which other work was using. Old and new took turns.

## Sending a gather

`python experiments/bulk_send.py` has only the three processes' system calls. CPU seconds a GB, one run each:

| The agent sends by | Congestion control | Agent | Gateway | Client | GB/s |
|---|---|---|---|---|---|
| Copying | BBR, this kernel's default | 0.19 | 0.32 | 0.16 | 3.0 |
| `vmsplice` | BBR | 0.23 | 0.29 | 0.15 | 3.1 |
| Copying | Reno | 0.17 | 0.15 | 0.12 | 5.7 |
| `sendfile` | Reno | 0.04 | 0.14 | 0.09 | 7.1 |
| **`vmsplice`** | **Reno** | 0.07 | 0.12 | 0.08 | 7.0 |

I expected the copies to matter most. But BBR paces with timers even on loopback, and that hid all the gain of not
copying. So connections within one machine use Reno, and others are left alone. `vmsplice` takes addresses, as `sendmsg`
does. `sendfile` would need each rank's file kept open, and offsets worked out.

Lent pages are read after the call returns, so the agent checks the generation only when the client says that it has the
chunk. That costs a round trip a chunk. So small chunks, and all chunks for a client over 10 ms away, are still copied.
So are fields with ghosts and derived fields, which pass through the agent's own memory anyway.

In the product, unpaced (`python experiments/bulk_cost.py stream`, 1 GB, two nodes):

| | Copies | Agent | Gateway | Client | GB/s |
|---|---|---|---|---|---|
| Before | 2 | 0.20–0.28 | 0.28–0.34 | 0.21–0.25 | 2.8–3.2 |
| **Lent, Reno** | 1 | 0.12–0.15 | 0.13–0.17 | 0.14–0.24 | 4.7–5.7 |
| With pipes of 256 KiB, not 1 MiB | 1 | 0.14–0.16 | 0.22–0.23 | 0.16–0.18 | 4.0–4.1 |
| With chunks of 1 MiB, not 4 | 1 | 0.19–0.21 | 0.18–0.20 | 0.23–0.29 | 2.2–2.7 |

Buffers small enough to stay in cache lost, and so did socket buffers of 256 KiB: waking costs more than missing.
Fresh pages for each chunk were not a problem either: at most 4,200 faults a GB of a possible 244,000, since the
allocator reuses them. What is left of the agent's profile is flat, and two thirds of it is the kernel's.

A gather into memory is now received in place, which took the client from 0.29–0.39 to 0.22–0.23 s a GB. Memory that the
virtual machine's host has taken back adds up to 2 s a GB either way. The Zarr writer reuses one buffer a thread, and
starts the disk on each chunk at once: 1.0–1.9 GB/s against 0.7–1.4, which is within the noise of this disk.

The machine was too busy to show what all this does to the step.

## The throttle

It used to time the renewal of the pin, which asks every node. That was a broadcast four times a second, as slow as the
slowest node, and the budget may now delay it by a step. It pings the gateways instead, over the links that streams
share. `tests/bulk/test_transfer.py` and `test_throttle.py` model four cases that the old rules ignored:

| Case | Now |
|---|---|
| A renewal waits for a step | It has a thread of its own, and the lease is two steps longer |
| Nodes are held, so the link is idle and streams are added | None is added while the rate is under half its recent best |
| A held stream finishes no chunk for long | Only a reader that takes none counts as a stall |
| The link's queue grows past the 3 s of silence | Patience grows with the last ping |

The last may be why twelve streams broke on 1,000 machines; that run kept no reasons. Its 0.23 GB/s is near what three
gateways' links of about 0.1 GB/s can carry, so the throttle may not have been the limit. It has not been run again.

## A large array

| For each GB on a node | CPU seconds |
|---|---|
| SHA-256; CRC-32C | 0.53; 0.03 |
| Writing to shared memory, and freeing it | 0.35 and 0.13 |
| The same with huge pages, just after others were freed; after 8 s | 0.10; 1.0–2.4 |

So the gateway checks the SHA-256 as it sends and vouches with a CRC-32C, and nodes forward with `sendfile`. Nodes trust
each other already, and the check is against accidents: it misses one in four billion. Huge pages lost on this machine.
`python experiments/bulk_cost.py scatter --nodes 4 --gb 0.06` went from 1.0–1.3 s a GB on each node to 0.5–0.7.

On the ranks' cores that did not shorten the wait: 67 s at steps of 30 ms. Frames leave bulk data about 0.5% of a core
there, and in slices of 256 KiB with cold caches a GB costs 1.2–1.5 s. A node that forwarded spent 1.9 times what a leaf
did; with larger batches and one thread watching the budget it spends 1.6 times. Only a larger share would help much.

## A frozen gateway

Nodes gave a silent gateway 10 s. Now they move on after half the links' `silence_s`, and go on from the same byte, so
a mistake is cheap. With each of three gateways frozen in turn, a 2 MB scatter was applied in 0.04–0.77 s, against
10.1–13.4 s. Nodes used to start at different gateways. Two that had each given up on one could then be referred to each
other, so now all take the gateways in one order.
