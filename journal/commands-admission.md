# Holding commands before the ack

Commands apply in log order, so whatever is acked beyond the budget is everybody's wait. The gateway used to guess the ranks' pace from
how fast outcomes came back, with two lanes and a growing limit. The ranks now report their balance and what a command costs. A command
is let in while the balance is more than the open ones will cost.

Four clients kept 80 small `add`s waiting, while a fifth set a parameter five times a second. Two ranks of Saltmarsh, steps of 22 to 32 ms,
ten seconds each, on a busy machine:

| | Agents' cores | Applied a second | The fifth client's outcome: median, slowest, ms |
|---|---|---|---|
| 61162b4 | Shared | 539 | 265, 583 |
| As soon as there is credit | Shared | 37 | 20, 50 |
| In bursts 0.1 s apart (chosen) | Shared | 79 | 23, 47 |
| 0.15 s | Shared | 98 | 21, 47 |
| 0.2 s | Shared | 135 | 19, 39 |
| 61162b4 | Spare | 986 | 138, 207 |
| 0.1 s | Spare | 392 | 26, 47 |

The ranks counted 4.2 to 4.3% of step time in every new run. Steps were not timed against a bare run.

We had not expected 37. Credit trickles in, so each command went alone, and paid by itself for waking every agent and for a cold rank: 420 µs.
Hence the bursts. At 0.2 s a client with a short pipeline got too little of each, and the test of fairness failed. The rest of the loss is
the price of writing one command at a time (`commands-writes.md`), and on shared cores of a smaller share for commands.

A reserve only for callers with several commands open was not enough either: many callers with a few each spent the balance, and with
three gateways a modest client's ack took 43 ms in the simulator. A caller that has lately had to wait now leaves the reserve too.

Giving each turn to the caller that had gone longest without was unfair once there were bursts: one that missed a burst never made it up, and six
callers got 65 to 110 commands each. Giving it to the one that has had fewest gave 66 to 82, but that seed was lucky. A refused client comes back with
one command in flight, and by the time that is acked the others have spent the burst. We first blamed the wait before a refusal, and then the client's window.
The table has the most that one of six callers got in about two seconds over the least, in six to eight seeds of the simulator.

| | One gateway | Three |
|---|---|---|
| The turn to the caller with fewest | 1.3 to 2.8 | 1.8 to 5.1 |
| And a wait of 0.5 s | 1.4 to 1.9 | 2.8 to 4.9 |
| Or a window of 16 after a refusal | 1.3 to 2.7 | 2.9 to 6.5 |
| A burst spends only 40% of the spare credit | 1.2 to 1.6 | 1.8 to 2.7 |
| A caller leaves credit for its lead over the gateway's others | 1.0 to 1.1 | 1.6 to 2.9 |
| A caller leaves what its recent commands cost (chosen) | 1.1 | 1.2 to 1.7 |

All gateways see one balance, so the last rule evens callers out across them with no message. They get about 500 commands in all under each of the last three rules.

## While a station is silent

Fault trials saw pipelining clients refused for seconds after a station froze. A command counted as open until its outcome was saved,
and outcomes wait 0.7 s for a silent station. The ranks went on applying and paying meanwhile, so each command was counted twice: in
the balance, and against it. A caller that had once waited then stayed among those who press, since the gap between bursts made it wait again.

Now a command is open only until some node has applied it, and there is no gap while seven eighths of the savings are free. In the
simulator, four clients sent 160 commands a second in fives, which took three quarters of the income, with timeouts of 0.6 s:

| One gateway, a frozen station | Refused | Slowest ack in the first second, ms | In each of the next three |
|---|---|---|---|
| Before | 7 | 270 | 80 |
| Now, and also at 180 a second | 0 | 10 | 10 |

At 120 a second neither version refused any. If every node is behind the silent station, nothing applies, and the savings still bound what is acked.

With real processes on three cores, one gateway and 36 commands a second, a station was frozen five times. In one run of each, 16 of 669 commands
were refused before and 2 after, and the slowest ack took 0.81 and 0.64 s. Half of the writers' deadlines are 0.1 or 0.4 s. The last two were not traced.

## A lead must not shut its holder out

This section and the next are about [the fair scheduler](fair-scheduler.md)'s ledger, which replaced the balance above. Their figures are from the simulator unless they say otherwise.

The ledger gives all room to whoever owes least. At a storm's onset, six connections on three gateways took 118 to 211 commands each, the longer pipelines mostly more.
The leader then stood still for five seconds while its neighbour caught up. A first user was shut out in the same way on one gateway, once others came.
Now a connection with no room may still spend three quarters of what is paid off for it. So its debt goes on falling, but it never stops.

| Acks in about two seconds: least and most of six | Before | Now |
|---|---|---|
| Seeds 3, 8 and 12 | 3 and 54; 1 and 62; 0 and 59 | 23 and 44; 24 and 47; 22 and 45 |
| The most over the least, in twelve other seeds | 1.0 to 1.1 | 1.2 to 1.8 |

The second row is the price: a small lead lasts four times as long. Each gateway also still lets a user run ahead by its own 125 ms.
We did not build one entry in the ledger for all that other gateways admit. It would be paid off as one user, and so grow until modest users had no room.

## Beside tracks and records

On a busy host, with orders at their half of the budget, acks had a p99 of 8 to 14 s. Two traced real runs did not starve, but one showed how near it was:
the commands' rate sat at its floor of 0.75%, and the standard load's took up to 0.8. Now orders don't lower that floor, which is about 1.3%. Queries yield the difference, down to a twelfth of the target.
Forgetting an order needs no credit. In the model of cores, with a record at 2.4% and far too many queries, for 60 s:

| Commands ask for | Ack p99, before | Now | Queries served, % | Added, % |
|---|---|---|---|---|
| 0.8%, at four a second | 9 ms | 10 ms | 16, then 14 | 4.7, then 4.6 |
| 1.0% | 3.2 s | 10 ms | 15, then 11 | 4.8, then 4.7 |
| 1.3% | 9% refused | 10 ms | 15, then 9 | 4.7, then 4.9 |
| A storm | 92% refused | 88% refused | 15, then 7 | 4.6, then 4.8 |

With more upkeep than the model's 0.6%, all three together can pass the budget, and orders then leave steps out.

## What one command costs a crowded rank

`NODES=1 WORK=3.2 PAD_MS=0 ROLES=rank COMMAND_RATE=12 python -m experiments.speed.account ordinary 1 20 4 1` sends about one command for each step of 80 ms. In one run on a busy machine, a rank's steering took 662 µs a step.
Applying took 169, of which the writes were 59. Ballots with news took 94, of which 28 were the accounts, and taking entries from the mailbox 47. No part stood out, and nothing was cut.
