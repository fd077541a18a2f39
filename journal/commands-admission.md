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
callers got 65 to 110 commands each. The turn now goes to the one that has had fewest, and they get 66 to 82. Gateways don't divide the balance
between them, so across three the spread is 58 to 142.
