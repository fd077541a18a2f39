# How many streams a gather runs, and how wide

## The problem

On 128 machines a gather of 20.7 GB took 95 s, and only 87% of the replies beside it were served. The client added streams until a ping of the gateways turned slow.

To rehearse that, `bench apart` ran four nodes, two stations and three gateways on eight cores, with each machine's link capped at 300 MB/s behind a queue of 400 kB. Two changes stood in for the size:
the client read each node's share 32 to 250 times, as if from so many more nodes, and a gateway slept 2.5 s for each GB that it relayed, which is what sending cost on those machines.
The kernel here has no `fq`, so single connections were not capped, and round trips were far shorter than the real 2 ms.

```
LIVESTEER_LANE=boundary python -m bench apart --nodes 4 --node-cores 1 --stations 2 --budget 0.6 --work 3 --link-mbit 2400 --run ordinary=whole-gather/40
```

**The ping was blind.** A short queue overflows after 1.3 ms, and a ping takes 14 ms for its handshake alone. So the client went up to 80 streams, where six fill the link.
They lost packets for everybody. Some streams then waited seconds for their own resends, so the gather ended with a long tail in which nothing moved.

## What was tried

Each row is one gather of 2.6 GB, beside the standard load. With no gather, the queries' p99 was 474 ms and the acks' 63.

| Streams | Receive buffers, as set | MB/s | Stale replies | Query p99, ms | Ack p99, ms |
|---|---|---|---|---|---|
| By the ping, up to 82 | The kernel's | 150 | 3 | 647 | 1,041 |
| By the ping | 64 kB at the gateway | 128 | 10 | 554 | 994 |
| By the ping | 64 kB there and at the client | 119 | 5 | 592 | 1,059 |
| By the ping, with CUBIC for BBR | 64 kB at the gateway | 198 | 0 | 545 | 139 |
| 6 | The kernel's | 201 | 0 | 542 | 110 |
| 12 | 64 kB at the gateway, and 32 at the client | 219 | 0 | 434 | 47 |

So the number of streams matters most, and small windows help only once it is modest. CUBIC was left alone, since a site chooses its congestion control.

## The choice

**The rate decides.** Every 0.75 s the client changes the number of streams. It goes up if the last change moved the rate by at least the 0.4th power of that number, and otherwise down.
Nodes that the budget holds to a trickle still get their hundred streams in about 5 s. A slow ping still sheds streams, for links with long queues.
At first the noise in the rates walked it down to two streams, and cost a tenth. Now only a slow ping takes it under half of its first number.

**Windows are small.** A stream's buffer is set to 64 kB, or 32 MB/s times its round trip. The kernel keeps its own sizing from round trips of 6 ms, and for four nodes or fewer:
two narrow streams on a busy machine carried 0.18 to 0.25 GB/s, against 0.29 to 0.49. The client's 32 kB gained nothing over 64 in four further gathers, and is less than one large packet.

| Both, with 6 to 19 streams | MB/s | Stale replies | Query p99, ms | Ack p99, ms |
|---|---|---|---|---|
| 20.2 GB, in 106 s | 191 | 0 of about 42,000 | 523 | 216 |

That is **64% of the link, where the target is 70%.** The standard load's replies cross the same link, and the client, gateways, log and stations shared four cores. Without the gateways' sleep, it ran at 200 to 230 MB/s.
The budget was raised so that four nodes could send for 128, so this says nothing about the 5%. None of this has run between machines.

## Weighed and left

| Idea | Why not |
|---|---|
| Pause the relays while a step's answers come | On 128 machines that is half of the time |
| Relay in threads, off the gateway's loop | Beside the gather, answers came back in 51 ms, against 49 without it |
| Have the nodes write it | [That exists](bulk-by-nodes.md), but needs a shared folder |
