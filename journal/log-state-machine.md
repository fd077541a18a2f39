# The log: one state machine, three stores, and taking turns

## Problem

The rules for commands (order, repeats, refusals, attempts) must be the same on SQLite and etcd. Written as SQL on
one side and etcd transactions on the other, they would exist twice, and etcd's 128 operations a transaction would
cap a batch at a few dozen commands.

## Choice

The store knows one thing: append record n if the last record is the one that I saw. A gateway decides a batch against
its own state, and the record holds the decisions. If it loses the position, it applies the winner's record and
decides again. An answer that stores nothing, such as a gap, is released only after a linearizable read finds no newer record.

Considered and not built: logging *requests*, unconditionally, and deciding as they are applied. Nobody would ever
lose a round. But the meaning of a stored log would depend on limits such as `BACKLOG_MAX`, so changing one would
change history; and entry n couldn't be read without replaying everything before it.

## Gateways starve each other

Three gateway processes, three etcd 3.4.23 members with TLS, all on one 32-core EPYC virtual machine with ext4 and
other work running (load average 5 to 7). Open-loop Poisson arrivals of 182-byte commands for 4 s, with every gateway
saving outcomes each 25 ms. One run a cell unless a range is given. p50 / p99 in ms; "refused" means that over 1% got
`overloaded`, because a starved gateway's commands and outcomes piled up.

| Rule | 30/s | 2,400/s | 6,000/s | 12,000/s |
|---|---|---|---|---|
| None | not run | 1,200-1,600 / refused | 3,200 / refused | 2,600 / refused |
| The winner pauses for a round per recent rival (commit f94d7a8) | 3.9 / 14.5 | 8.5-9.5 / 22-33 | 13 / 52 | 30-2,000 / refused |
| A loser claims a turn after 1 loss | 4.1 / 7.0 | 10.6 / 29 | 15 / 68 | 20 / 110 |
| **... after 2** | 4.1 / 7.5 | 10.6 / 31 | 13 / 40 | 27 / 114 |
| ... after 3 | 4.1 / 8.7 | 9.8 / 32 | 14 / 64 | 37 / 182 |

With no rule, one gateway lost 6 rounds of 1,491, and another's commands waited 4 s. The winner hears first, so it wins again.

I expected the pause to be enough. It has a cliff: a gateway that falls behind has a bigger batch, which takes longer
to decide and send than the pause lasts, so it falls further behind. A claim is an unconditional put that the others
see through their watch; they hold off until the claimant has written, or for 100 ms. It is only a hint, so losing it
costs time and nothing else. The differences between 1, 2 and 3 losses are within the noise. The pause is a little
better at 2,400/s; claims won for having no cliff.

## As built

`python tests/log/measure.py FOLDER commit`, later, at a load average of 11 to 13. The waits include up to 1 ms of
timer rounding in the load generator.

| Store, gateways | 30/s | 2,400/s | 12,000/s |
|---|---|---|---|
| SQLite, 1 | 1.9 / 2.7 | 1.3 / 2.9 | 1.3 / 10 |
| etcd, 1 | 4.1 / 7.1 | 5.9 / 13 | 9.6 / 66 |
| etcd, 3 | 5.2 / 12 | 17 / 48 | 34 / 116 |

So three contending gateways carry the load, but miss a 20 ms p99 at 2,400/s. This disk syncs in well under a
millisecond, and a slower one will add to every figure.

## Failing over

A follower silently drops what it forwards to a dead leader, and a frozen member never answers, so a timeout would set
the recovery time. Since an append is conditional, it is safe to send again: the client does so every 150 ms, to one
endpoint after another, without cancelling earlier tries. With a 400 ms election timeout, the time from the signal
until all three gateways had an ack, over 12 trials each (`measure.py FOLDER failover`): leader killed, 0.52 to 0.89 s;
leader frozen, 0.62 to 0.92 s.

## Resuming from a checkpoint that closing overtook

`close()` can apply entries at step S after a checkpoint was written at S. The resumed run's first boundary is S + 1.
Applying them there while the log says S would make a replay differ from the resumed run. Refusing the checkpoint would
make the commonest one unusable. Having every simulation call `apply(S)` again before it advances is exact, but a
simulation that forgot would be silently wrong. So the new attempt logs a fork that moves those entries to S + 1. The
cost is that a client who was told S later reads S + 1 in the history.
