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

## Subscriptions are polls

A subscription is a query with `step_min`, sent again when the subscriber asks for more. So it has no state in a gateway, fails
over like any query, and can't queue up. Reading the gateway's deadline code showed one flaw: a step that comes just as a poll
runs out is answered in part, which looks like a lost node. A partial answer to a poll is now asked again with the whole timeout.

The console found another: with a node frozen, the step is stuck, so a subscriber heard nothing and its last picture still looked
complete. A change in the missing ranks now counts as an update.
