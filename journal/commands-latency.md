# From a command to its outcome

At 61162b4 a gateway kept 50 ms between messages of entries where agents share the ranks' cores, to save their wakes, and a rank had to call
for a ballot before it could vote. Both are gone. Wakes are charged to commands, and `commands-admission.md` bounds them.

`python -m experiments.speed.acks --work 5`: two ranks, shared cores, 20 small writes a second for 12 to 15 s, on a busy machine. The client, the gateway
and two stations had one core. A sync took 0.5 to 0.7 ms.

| | Step, ms | Ack: median, p99 | Outcome: median, p99 |
|---|---|---|---|
| 61162b4 | 30 | 2.3, 4.2 | 49, 97 |
| Now, `--work 4.2` | 21 | 2.8, 4.5 | 19, 43 |
| Now | 35 | 3.1, 4.9 | 40, 78 |
| Now, a station killed every 3 s | 25 | 3.6, 10 | 23, 43 |

| Killed | The slowest command after each kill, ms | The slowest query |
|---|---|---|
| A station | 38 to 51 | 7 to 12 |
| The gateway | 132 to 166 | 89 to 110 |
| An agent, with spare cores | 60 to 76 | 8 to 67 |

So after a kill a command trails a query by its usual step or two, and no more.

## The ack misses its target

It should take twice the sync. We guessed that sending the entry down delayed it on the one core, and put the ack first. It gained 0.2 ms at most, and with a
core for the gateway alone the ack still took 2.9. Timers along the way, medians in µs with a sync of 600:

| Client | To the gateway | Checks | To the log's thread | SQLite, with the sync | Back, and the state | Answer | To the client |
|---|---|---|---|---|---|---|---|
| 235 | 250 | 370 | 290 | 1,420 | 400 | 110 | 180 |

No one stage holds it: all run from cold caches, and four are wakes. Syncing on the event loop would save two wakes, but stop every query for
a millisecond at each command. That was not built.
