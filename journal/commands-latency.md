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
a millisecond at each command.

## A quarter off the ack

Six clusters of one rank ran at once, each with one more change, and one client sent them 200 small writes each, in a shuffled order. The
gateways had a core to themselves. The host ran a fixed loop at half of its best speed, and appending 4 KiB took 1,084 µs to sync, where the limit of 0.47 ms had a sync of 320.

| Change | Median ack, µs | Quartiles |
|---|---|---|
| Before | 5,445 | 4,570 to 6,287 |
| No read-back of the last record, no explicit transaction for one record, no NumPy for one value, lighter checks of the files | 4,944 | 4,272 to 5,965 |
| **All of those below** | **4,098** | 3,406 to 4,926 |
| All, but with SQLite's pages of 4 KiB | 4,409 | 4,030 to 5,122 |
| All, but the loop never waits for the log's thread | 4,425 | 3,593 to 5,169 |
| All, but SQLite runs on the loop itself | 4,061 | 3,409 to 4,900 |

- **Pages of 1 KiB.** On this ext4, an append that needs a new block took 1,200 µs to sync, and one that doesn't took 660 to 740. An insert took 1,310 to 1,410
  with pages of 4 KiB, 1,190 with 2, 1,000 to 1,080 with 1, and 1,050 to 1,130 with a half. A record of 250 kB takes 2.7 ms in place of 2.1. Existing logs keep their pages.
- **The loop waits up to 3 ms for the thread,** for a tenth of its time at most. That is as quick as syncing on the loop, which lost since a disk that hangs would stop all queries.
- **The ack is sent from within the log's round,** before its listeners, and a plain queue replaces the executor. These two were not timed apart; by the table they gave about 200 µs.

| Not kept | Why |
|---|---|
| Blocks reserved ahead for the `-wal` file | An append of 4 KiB took 1,080 in place of 1,230, which is less than small pages gain |
| Writing the `-wal` file in place | It would take 680. But that the file only grows is how [a foreign write is noticed](log-shared-file-systems.md) |

`python -m bench table --nodes 1 --ranks-per-node 1 --patches 488 --case tuned --step-ms 25 --load commands --steady 12 --turns 0 --no-replay`,
on three cores, twice each in turn. The host kept back 0.3 cores in all runs but the last row's.

| | Step, ms | Ack: median, p99 | Confirmation | Queries |
|---|---|---|---|---|
| Before | 25 | 5.9, 14.2 | 30, 61 | 1.8, 6.3 |
| Before | 29 | 6.0, 19.1 | 33, 61 | 1.7, 7.5 |
| Now | 24 | 4.2, 10.1 | 28, 52 | 1.8, 10.0 |
| Now | 22 | 3.3, 8.4 | 23, 40 | 1.5, 7.8 |

These runs are too short to show what the loop's waits cost the queries' p99. At 4 commands a second it stands still for about 1% of the time, 1.4 ms at once.

**Both targets are still missed.** The sync took 1.05 ms here, so the limit is about 1.2 ms, and the ack is three times that. Confirmation takes
1.05 to 1.15 steps. What is left of an ack of 3,270 µs, by timers in the gateway:

| Client, and to the gateway | Front and token | Checks | Admission | To the thread | The files' checks, twice | SQLite, with the sync | Back, and the state | Answer | To the client |
|---|---|---|---|---|---|---|---|---|---|
| 510 | 170 | 260 | 120 | 190 | 230 | 1,180 | 190 | 140 | 280 |

Everything but the sync is Python running from cold caches, in stages of 100 to 250 µs, and all of it must fit in one more limit. The
way back from a receipt to the client takes another 3.0 ms, of which 1.7 save the outcome. Telling the client first would bring confirmation to about one step,
but a resume could then apply the command at another step than the client was told.

## Beside an overload of queries

On a full loop, an ack waited for five passes of it, and the log's thread for the interpreter's lock. Now it waits for the pass that reads it.
[Refusing on arrival](query-capacity.md) shortens the passes, and both sides have that. `python -m experiments.speed.acks_overloaded --seconds 5 --rate R`, on three cores:

| Probes a second | Before: ack's median, p99; confirmation's median, ms | Now |
|---|---|---|
| 8,000, all served | 12, 30; 47 | 6.1, 20; 41 |
| 8,000, `--frames copied` | 8.1, 38; 42 | 4.0, 13; 36 |
| 16,000, of which 9,000 to 13,000 are served | 105, 149; 317 | 48, 1,295; 246 |
| Again | 114, 1,168; 328 | 35, 115; 174 |
| Again | 226, 2,313; 567 | 35, 103; 164 |

At 16,000 the gateway can barely refuse in time, since these clients ignore its refusals. If it falls behind, commands wait in the sockets behind
their own clients' queries, and so there are still runs with waits of a second. Only a link of their own would cure that, which was not built.
