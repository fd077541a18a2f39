# A query's states, and files that had outgrown one job

## The problem

A `Flight` had 25 fields, and none said where the query was. That had to be read from `bill.is_open`, `bill.sent`,
whether it had a tally, and the arguments `again` and `next_round`. "Stranded" was written as `not bill.is_open`.

## What was chosen

There are eleven states and one table, in `gateway/flight.py`. `bill.sent` and both arguments are gone.
`bill.is_open` stays, since a bill outlives its query: a node's cost may be heard after the response.
`slow`, `needs_frame`, `pin` and `losses` stay too. They are what a query has learned, and hold in every state.

A move that the table lacks is logged and made anyway, and the simulator fails on that log record.
Raising would have turned an omission in the table into a query with no response.

The table showed one gap. A query that started again while the gateway was behind its client was parked with the
plan of its later round. Now RETURNED drops the plans. No wrong answer was traced to the old way.

## How it was checked

The simulator's digest covers all traffic and its timing, so equal digests mean equal behaviour on those seeds.

| Change | Trials | Digests that differ |
|---|---|---|
| The states | 150 seeds and 20 generated programs | 0 |
| The three splits below | 60 seeds and 16 programs | 0 |
| 349 tuple assignments parted, and a boundary's attributes renamed | 60 seeds and 16 programs | 0 |

The first row's trials, with `tests/races`, `tests/overload` and `tests/gateway`, made 28 of the table's 39 moves, and no other.
They did not reach the nine moves into and out of PLANNING, or those from BOARDING to STRANDED and to DONE.

`experiments/query/saturate.py` ran the old and new gateway at once on one core of a busy machine, with the client
on the ranks' core. Each figure is the mean of six readings of a gateway's CPU time for a query.

| Started first | Old | New |
|---|---|---|
| Old | 219 µs | 221 µs |
| New | 171 µs | 171 µs |

## The splits

| File | Lines before | What left it |
|---|---|---|
| `rank/commands/commands.py` | 800 | `timeline.py`, `reactions.py` and `outcomes.py` |
| `front/http.py` | 697 | `routes.py` |
| `log/command_log.py` | 683 | `committed.py` |

`commands.py` is still about 700 lines. Schedules, series and orders each need the applier, the timeline, the repeats
and the outcomes, so a class for them would have shared most of its state with `Commands`. It was not built.

## Dead code and prose as data

A search of the syntax trees looked for names that are never read, fields that are never set and arguments that are
never given. It found far less than expected: two arguments, and one function that only tests use.
Most of its hits were false. C reads them by name, sometimes by a name that a macro pastes together (`_seen_ranks_s`).

One decision still went by the project's own prose: status told slow disks from faults by comparing their sentences.
The other tests of text are of messages from etcd, NumPy and the event loop, and of format 3's records.
