# Gathering a field while queries go on

A gather has to move 20 GB from one step through the gateway's one port, survive that gateway's loss, and leave other
clients' waits no more than doubled.

All figures here come from one virtual machine with 32 AMD EPYC cores that other work was using at the same time, with
load averages from 10 to over 1,000. Rates are therefore lower bounds, and step times say little.

## The shape

The step is pinned through the ordinary query path, which already picks a step, retries lost frames and names missing
nodes. Each node answers with a count of chunks. After that the client drives: it asks any gateway for "chunks 40 to 80
of node7", and the gateway splices the agent's socket to the client's. The gateway knows nothing of the gather, so
failover is just the same request through another one. Stations carry only the pin and its renewals.

The agent sends straight from the rank's buffer with `sendmsg`, then checks the buffer's generation, then sends the
chunk's trailer. `sendfile` would save a copy, but was ruled out without a trial: it leaves references to the pages in
the socket, so a rank could overwrite them after the check. `bulk-cost.md` has how that was later made safe.

## Rates

`python -m bench.gather`, with 4 nodes, a spare core for each agent, and 400 queries a second. Every gather tiled the
domain, and in the witness runs every cell held the gather's step.

| Field | Gateways | Median rate | Gateway's memory | Others' p99: quiet, gathering |
|---|---|---|---|---|
| 0.5 GB, witness, before the change of priority below | 1 | 1.9 GB/s | 68 MB | 34, 63 ms |
| The same | 3 | 3.8 GB/s | 97 MB | Spoilt by stale replies, 69 ms |
| 3 GB, one field | 1 | 2.2 GB/s | 68 MB | 11.7, 14.4 ms |
| 20 GB, one field, three gathers, load average over 100 | 1 | 1.6 GB/s | 74 MB | 67, 103 ms |

The gateway was held to one core, and spent about 0.5 s of it on each GB, so that core is the limit. The 20 GB run used
85 GB of shared memory: the solver's and the frames' three copies, and the pinned one. A second 20 GB run, on a busier
machine still, gave no figures: one span held under two steps, and the benchmark then raised instead of going on.

## Threads that don't decode still get in the way

I expected splicing to be invisible to queries, since the bytes never enter Python. But four busy threads share the
gateway's core with its event loop. One run each, 0.5 GB:

| Bulk threads in agents and gateway | Rate | Others' p50 | Others' p99: quiet, gathering |
|---|---|---|---|
| Normal priority | 2.5 GB/s | 9.3 ms | 9.1, 31.0 ms |
| SCHED_BATCH, nice 5 | 2.3 GB/s | 4.7 ms | 7.9, 17.8 ms |
| **Nice 10** | 2.2 GB/s | 4.0 ms | 10.7, 13.1 ms |
| SCHED_IDLE | 2.4 GB/s | 2.6 ms | 9.8, 11.8 ms |

SCHED_IDLE measured best, and I didn't take it. On a core with a spinning neighbour such a thread hardly runs, and if it
is preempted while it holds the GIL, the event loop stops with it. That is reasoning, not a measurement. For the same
reason, an agent on the ranks' cores keeps normal priority, and is held back by the budget instead.

## How many streams

An agent on the ranks' cores gave about 12 MB/s within the budget (8 nodes, 95 MB/s in all). So a large run needs many
streams, and my first version opened one a node, up to 128. On a slow link they all queue in front of the queries.

I put a first-in, first-out proxy of 50 MB/s between the clients and the gateway, gathered 200 MB from 48 nodes, and
timed another client's probes through the same proxy. With no gather they took 1 to 2 ms. Two runs each:

| Streams | Rate | Probe p50 | Probe p90 |
|---|---|---|---|
| 48 | 49 MB/s | 101, 113 ms | 198, 129 ms |
| 8 | 49 MB/s | 21, 21 ms | 23, 24 ms |
| Adaptive, at least 8 | 48 MB/s | 21, 21 ms | 25, 23 ms |
| **Adaptive, at least 2** | 48 MB/s | 7, 9 ms | 15, 17 ms |

The signal is the time that a renewal of the pin takes, since it goes down the whole tree as a query does. A gather that
fills a link still multiplies waits on it several times over. Only leaving the link partly idle would stop that. Growth
to many streams is covered by a test with a modelled link, and has not been timed on many real machines.

## Step time is not shown to be within 5%

Gathering spans against quiet spans of the same run, with 95% intervals: +9% ± 3, +10% ± 17, +6% ± 14, -5% ± 40 and
+5% ± 16 among the runs at 0.5 GB, and +36% ± 22 at 3 GB with the solver at its most memory-bound. To find the cause I
alternated four kinds of span, six times each, at 1 GB: a gather added 52% ± 41, five busy loops on the gather's cores
20% ± 35, and a pin that nobody read 8% ± 30. The load average was over 300, so that settles nothing. But most readings
are above 5%, and memory bandwidth is a real suspect, which no budget counts. It needs a quiet machine.

## Pins

A rank honours only a few pins, and an agent could at first only lengthen one. Short gathers in a row would have used
them up, and the rank would then have overruled the oldest, which is the long gather's. So an agent clears its pins when
a gather ends, and a rank overrules the pin that expires first. Both came from reading the pool, not from a failure.

My first test of a lost pin froze the agents until it lapsed, and expected an error. Once the gather finished instead.
The pool prefers the buffer that was freed last, so the old one had not been touched; a check showed its generation
unchanged even after 16 s. The test now changes the generation as a rank would.

## Exports

VTK 9.7's reader ignores `GridDescription`, and returns no blocks for a box that is flat in z. A 2-D mesh is therefore
written one cell thick.
