# Failing over without reconnecting

## The problem

A frozen gateway keeps its sockets open, so the client has to act on silence, in under a second. But a gateway that is only
overloaded is silent too. If silence closed the link, every client would reconnect at the worst moment, and throw away the
answers that were about to come.

## The choice

Silence moves the client's requests, and leaves the link open. A client has at most one link to each gateway, takes the first
answer from any of them, and sends a request at most once on each. A false alarm then costs one repeat per gateway and no
reconnection, so the threshold can be short and fixed: a Ping after 0.1 s without a byte, a move after 0.55 s. A link is closed
only after 4 s of silence, doubling to 32 s, for paths that died without a reset.

Considered and not built:

- **A threshold that doubles after each false alarm.** A gateway that is frozen, thawed and frozen again looks like a false
  alarm, so the second failover would take over a second.
- **Warm links to all gateways.** They would save one dial and login. The figures below show that there is little to save.
- **Hedging every slow query.** It multiplies the agents' work under overload. A query on a gateway that answers pings moves only
  after a third of its timeout. A command moves after 1 s, since a repeat costs the simulation nothing.

Silence is counted in the client's own timer ticks, each worth 0.1 s at most. Otherwise a notebook that holds the interpreter
for a second would blame the gateway.

## Measured

`python experiments/client_paths.py --failover`: three gateways on etcd, 4 ranks, a probe every 5 ms and a command every 50 ms.
The gateway in use is hit, five times for each fault. One 32-core EPYC machine, with a load average of 20 to 33 from other work.

| Fault | Longest query wait, ms | Longest command wait, ms |
|---|---|---|
| SIGKILL | 31, 5, 7, 6, 3 | 18, 8, 10, 8, 7 |
| SIGSTOP | 607, 609, 605, 603, 604 | 610, 612, 608, 606, 608 |

With every gateway's bytes delayed by 0.39 s each way, the client dials each gateway once at most (`tests/client/test_failover.py`).

## Leaving sooner

At peak load a freeze of 1.5 s held queries for up to 1.3 s. The slowest were all sent about 0.95 s into it, too late for
0.55 s of silence. They presumably met the thawed gateway's pile of queries that others had already answered.

So after 0.2 s a client asks the other gateways, and moves if one says that it is fit while the first is still quiet. That
repeats 16 queries at most, and 5% in the long run. The rest follow at 0.55 s, which is why the longest wait is still about that.
A gateway that its clients have left is fit, so they come back.

On 7 cores, which served 5,000 queries a second with 2% refused, the busiest gateway was frozen 24 times on each side, at 2,500 a
second with the budget lifted. There were six seeds, in turn, and no query failed.

| In ms, least to most | Before | After |
|---|---|---|
| Longest query wait | 662 to 1,027 | 322 to 660 |
| Longest ack | 85 to 726 | 29 to 334 |
| Queries that waited over 250 ms | 435 to 691 | 222 to 412 |

The simpler rule, calling 0.2 s silence, lost. `python -m experiments.doubts CASE SEED`, seeds 7 to 9, gives the cost of false alarms:

| Queries received for each one asked | Move at 0.55 s | At 0.2 s | Ask first |
|---|---|---|---|
| `slow`: uneven round trips of 0.3 s | 1.03 to 1.06 | 2.06 to 2.13 | 1.03 to 1.05 |
| `slowed`: the same, from after the login | 1.00 | 1.80 to 1.93 | 1.03 to 1.06 |
| `hiccups`: a gateway is held up for 0.35 s in each second | 1.00 | 1.09 to 1.11 | 1.08 to 1.10 |
| `flood`, with those hiccups: thousands served, of 54 | 21, 29, 26 | 28, 21, 20 | 27, 31, 24 |
| The busiest gateway's share there | 0.42 to 0.48 | 0.38 to 0.42 | 0.40 to 0.46 |

The hiccups last 6 s, so their figure is mostly each client's first 16 repeats. Asking alone was not enough: on an uneven link
another gateway's answer often overtakes, which repeated 11 to 14%. So the answer must come within 0.1 s, and a client whose own
gateway never answered a login that quickly doesn't ask. Nor does one that was just refused, since a gateway that sheds can seem fit.

One lucky trip to another gateway later moved a client that was equally far from all. The first cure, never to leave early when all are over 40 ms away, took a freeze at 50 ms
from 0.35 s to 0.65. Now the silence must last four times the median of the present gateway's last five logins, as well as four times the other's trip. Both cases have a test.

## Subscriptions are polls

A subscription is a query with `step_min`, sent again when the subscriber asks for more. So it has no state in a gateway, fails
over like any query, and can't queue up. Reading the gateway's deadline code showed one flaw: a step that comes just as a poll
runs out is answered in part, which looks like a lost node. A partial answer to a poll is now asked again with the whole timeout.

The console found another: with a node frozen, the step is stuck, so a subscriber heard nothing and its last picture still looked
complete. A change in the missing ranks now counts as an update.
