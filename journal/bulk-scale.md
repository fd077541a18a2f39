# Gathers from many nodes

On 128 machines a 20 GB gather had not finished after two minutes, and 16 machines gave 0.18 GB/s, where the client's link carries 0.27 to 0.37. That run kept no figures of its own.
I found five causes by reading and by trials on three cores of a busy machine. None of this has been timed between machines, so which of them mattered most there is not known.

## The client's TLS

I expected the budget to be the only limit. But with TLS forced and no budget, 64 streams cost the client 3 CPU seconds a GB: Python gives up its lock for each 16 kB record.
A stream now uses the tree's large records on both of its links (`wire/sealed.py`). A client that connects by `https://` still uses TLS alone.

`python -m experiments.bulk_scale --tls --ended --gb 2 --streams 2 --streams 64 --rounds 2`, in CPU seconds a GB:

| | Streams | GB/s | Agent | Gateway | Client |
|---|---|---|---|---|---|
| TLS | 2 | 0.45, 0.54 | 1.03, 0.93 | 1.89, 1.74 | 1.38, 1.19 |
| | 64 | 0.37, 0.37 | 1.20, 1.09 | 2.46, 2.11 | 3.05, 3.22 |
| **Large records** | 2 | 0.77, 1.10 | 0.67, 0.50 | 0.91, 0.80 | 0.77, 0.68 |
| | 64 | 0.75, 0.83 | 0.67, 0.61 | 1.20, 1.08 | 1.31, 1.14 |

48 nodes on the same three cores gave 0.47 and 0.41 GB/s. Sealing from agent to client, with the gateway only splicing, was not built: it saves nothing at either end, and those are the limits.

## The throttle

One late ping shed up to half of the streams, and a budgeted node's stream is a trickle. On those machines the bare tree's slowest waits were seconds, with no gather at all.
Streams are now shed only if three pings in a row are late, and on shared cores late means 30 ms, not 3. `python -m experiments.bulk_streams` models a link that takes 100 streams:

| Pings that are late by chance | Before | Three pings | 30 ms | **Both** |
|---|---|---|---|---|
| None | 87 | 87 | 89 | 89 |
| 20% | 74 | 86 | 85 | 89 |
| 50% | 22 | 83 | 74 | 89 |
| 70% | 3 | 75 | 62 | 88 |

The model's delays are independent, which flatters the three pings.

## Bursts

A step waits for its slowest node. An agent copied a chunk of 4 MB at once, sent 2 MB at once, and could spend half a second's pace as it began. Among 128 nodes some such burst falls in every step,
whatever the pace, so the controller would cut the pace and gain nothing. Copies now come in slabs of 512 kB, a slice is sized to what one step allows, and a gather saves up half a step. This is reasoned, and not measured.

## Cores

The pace is a share of step time, but began as a share of one core. Feedback raises it by at most twice in a period, which at 20 GB is seconds. And the thread went to the core with most slack and stayed there, though with
few ranks the sensor counts half or more of the greatest time taken from any rank. A transfer now takes turns on all the ranks' cores, and is charged their mean.

`python -m experiments.bulk_scale --nodes 1 --frames copied --gb 1`, with two ranks' cores, in turn. Each run has three gathers back to back:

| | GB/s | Agent's CPU seconds a GB |
|---|---|---|
| Before | 0.19, 0.19, 0.19; 0.16, 0.18, 0.22 | 0.24 to 0.28 |
| **Dealt over the cores** | 0.51, 0.21, 0.24; 0.11, 0.09, 0.18 | 0.18 to 0.24; 0.25 to 0.51 |

In the last run steps took 0.5 to 1.2 s, not 0.45, and every role's cost rose with them. An earlier pair gave 0.11 to 0.19 before and 0.08 to 0.26 after. So on two cores the gain is within this machine's noise,
though a run's first gather was quicker in two pairs of three. Status read 2.3 to 5.0% in all of them.

## A second copy

A trace of the controller showed two copies of the solver's fields in two gathers of four, and copies took half of the budget. A gateway repeats its request four times a second, and one that came after the ranks'
vote was taken for a new one. Ranks now count all requests up to the copy's end as served. One gather in five still had two, probably from a request that came while a slower rank was copying. Those five ran at 0.14 to 0.36 GB/s.

**Left.** The request could name the frame that wasn't good enough, which would end the second copy for good. A lasting frame copies every field, even for a gather of one.
Paced, an agent spends 0.2 to 0.3 s a GB on one machine, against 0.07 for the bare system calls; half of its profile is the interpreter, with cold caches.
