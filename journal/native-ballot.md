# A native ballot, and what is left of a boundary

## The problem

An ordinary rank spent about 690 µs a step on steering, against a limit of about 100. Its caches are cold at each call, and then Python takes about 0.12 µs for each bytecode,
five times its usual. The ballot alone took 130 µs, with or without clients. With four ranks a core, all of that counts four times.

Figures are from five cores of a virtual machine that was busy with other work, and each is one run. Intervals are 95%. They are from one node of four ranks unless they say otherwise.

## The design

`Voter` and `Sensor` have base classes in C (`native/ballot.c`, `sums.c`), which hold the words and sums of every step. They call Python only when there is news.
Python hands them a view of each shared word, so the files' layouts stay in Python. They read their clocks from `budget/clock.py`, so the simulator runs the real code.
A boundary that only answers or keeps a frame passes the commands by, as a quiet one does.

| `python -m bench boundary`: median; mean, µs | Before | After |
|---|---|---|
| Nothing to do | 140; 216 | 81; 134 |
| The standard load's answers | 460; 520 | 327; 374 |

That includes Saltmarsh's own part. The first three changes below were timed only together, in that table. The others' figures are from timers around them.

| Change | Gain |
|---|---|
| The native ballot; the native sensor; passing the commands by | About 60 µs when idle, and 90 with answers |
| The agent takes the answered step from the labels, so the state is written once a period | 22 µs of one rank a node |
| With only questions at stake, `decide`'s other rules are not run | About 15 µs |
| A shape that fits the layout is checked once for all fields | Not timed apart |

Two scripts in `experiments/speed` time the kernels' side, with cold caches:

| µs | Before | Prefetching the next tile | And one pass, in place | A plain read |
|---|---|---|---|---|
| `scans.py`: a maximum with no bounds, of a band of 4,800 by 150 | 778 | 643 | 427 | 260 to 310 |
| Of 488 patches | 654 | 558 | 294 | 170 to 250 |
| Of their derived speed | 2,654 | 1,786 | 1,894 | 260 to 480 |

| `listed.py`: getting one field of 488 patches; after a regrid | Before | After |
|---|---|---|
| A stack | 20; 70 | 24; 110, though its path did not change |
| A Python list | 121; 301 | 67; 90 |
| Pointers, as from C or Fortran | 120; 631 | 51; 236 |

Saltmarsh has stacks, so no benchmark had shown that. Lists are now checked natively, and a compiled solver's views outlast a regrid.

With 18 ms steps and one rank, the C example spends 134 µs a step in the library when idle, and 372 at 40 queries a second. Fortran's spends 144 and 461 (`experiments/embedding/overhead.py`).

## What is left

Rounded µs a step, with four ranks on one node, 21 ms steps and 300 queries a second. It was taken before the last three changes of the second table, and includes about 30 for its timers.

| A rank: 400 | | The agent: 970 | |
|---|---|---|---|
| Kernels | 90 | Three wakes, and the event loop | 330 |
| Their calls for arrays, bounds and derived values | 70 | Collecting and joining | 210 |
| The rest of `publish` | 70 | Sending | 180 |
| Commands, their ballots, and the accounts | 75 | Staging, reports and the meter | 250 |
| The ballot, `decide` and `apply` | 50 | | |
| Layouts and spare copies | 45 | | |

So a rank is at three times its limit, and no part is large. **Kernels still call Python** for the solver's own functions: its bindings, bounds and derived fields.
**The agent is the larger half.** With 25 ms steps, 250 queries a second and the budget lifted:

| | Added, % | Status, % | p99, ms |
|---|---|---|---|
| With slack | 2.6 ± 1.1 | 4.7 | 49 |
| Lockstep | 4.2 ± 0.6 | 5.2 | 68 |
| Lockstep, with no client | 0.9 ± 0.6 | 0.6: upkeep 0.2, spare copies 0.2, the agent 0.3 | |
| Lockstep, the agent on a spare core | 2.0 ± 0.4; 1.8 ± 0.3 | 1.9; 1.9 | 50; 43 |
| The same, and each rank also sends its answers to a sink | 2.0 ± 0.5 | 2.2 | 43 |
| Lockstep, in-band | 3.3 ± 0.5 | | 42 |

The fifth row (`experiments/speed/ranks_send.patch`) prices ranks that send their own answers, and is no working design. On loopback it would save over a point, as the agent would still have to
receive. Between machines it needs a sealed link for each rank, and a message costs 0.25 to 0.5 ms there, which four ranks on a core would each pay. It was not tried between machines.

### A design for ranks that send

It is not built. At Desk size lockstep adds 5.5 ± 0.9%, of which the agent is charged 1.8, so it is the next thing to try.

1. The agent dials and proves one more link for each *core* of its node, and hands the socket to that core's ranks, by the folder's socket. The key and the record counter lie on the board.
2. The core's last rank to finish joins its ranks' answers, seals them and sends them without blocking, in one native call. So the work is spread over all cores, in warm caches, and wakes nobody.
3. Only a whole send advances the outboxes' `TAKEN`. After a short one, or any error, the rank drops the link and rings. The agent then sends from the outbox as it does today, and dials again.
   The receiver discards the torn record, and tallies already count each rank once.
4. The agent keeps staging, reports and receipts. It would have to read wariness from the labels at its ticks.

Stations would get a message for each core, eight times as many on Wide. So cores with nothing but empty records should leave those to one that sends, and it must be measured on Small first.

## Solvers with no reduction

They had no reading of slack, so all that was taken from any rank counted, and their agent could not choose a core. At Desk size, examples/stencil.py was charged 4.1% where the instrument read 0.9 ± 2.5,
and was served 71%. Now a rank votes the time of day, and its slack is how far it is ahead of the last. The sensor then treats it like any other solver. A node whose clock is far ahead only
makes its own slowest rank pass for the last. It has not been measured at Desk size since.

The model of cores showed a second cause. Whenever ballots cost no waits, their span shrank, down to 0, where they block and the waits came back. Under overload that cycle took the run to 5.2%.
The last step of a span is now given up only while no gateway is short. With twelve ranks, and nodes whose steps sway by 2 to 10%, in four cases:

| Under overload | Added, % | Status, % | Served, % | Span at the end |
|---|---|---|---|---|
| Before | 4.4 to 4.7 | 5.2 to 5.4 | 35 to 38 | 2 |
| The slack reading, in one case | 5.2 | 5.2 | 40 | 0 |
| And keeping the span | 4.1 to 4.5 | 5.0 to 5.2 | 39 to 41 | 1 |

Queries with no ballot were not built. The gateway would name a step that the leading rank has not passed, and the reply would wait until the last rank reached it. So the wait would still
grow with the ranks' drift, and would be about one span where it is now two. Nor was the ballot what refused the stencil's queries. At 200 a second on four ranks it was charged 0.8% for upkeep,
2.4 for answers and 1.8 for the agent, and the largest part of its answers was copying cells for maxima. That led to `scans.py`.

## Tried, or weighed, and left

| Idea | Why not |
|---|---|
| Moving the agent to another core every 0.25 ms, not every 1 | It was charged 2.2% in both cases |
| Staging batches in C | It saves about 200 bytecodes a step, and a test could no longer kill the agent halfway through one |
| Tracing a derived field's function into native arithmetic | It would freeze whatever else the function reads. It needs an expression that the solver declares |
| Dropping the short votes, now that a ballot is cheaper than one | They also bound how often news is cast, at steps of 100 µs |
| `apply` and `publish` in C | About 100 µs by the bytecodes, for a second copy of the boundary's states |
| Spacing answers when the rate is near its floor | Deleted, with its two constants. The budget's tests pass without it |
