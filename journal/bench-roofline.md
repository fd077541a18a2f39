# The limit as part of the benchmark

## The problem

A wait of 2 ms says little when hosts differ by a factor of two or three. The same query cost a gateway 190 µs of CPU on
one machine and 770 on another, at nearly the same commit. So each figure needs a limit from the same run.

`bench roofline` gives two. One is worked out from the machine's hops, streams, cache lines and syncs. The other is a bare
tree in Python, which carries the load's messages and bytes with no logic, in turn with Livesteer on the same cores.

## Choices

- **The client sends the whole demand down before a turn.** A file on every machine would have to be made beforehand for
  each size and seed. Sizes in each query would make relays parse them, and the floor would rise.
- **Both sides get the same hot places,** since those decide how many nodes a query touches.
- **The tree uses loopback TCP,** as the targets were set with. Livesteer uses Unix sockets within a machine, so `--unix` gives
  the stricter floor.
- **Livesteer is frozen in the tree's turns on one machine, and only idle on several,** where freezing it would need
  the machines to be told when. There the limit on waits is the same tree with parts of one byte.
- **Intervals come from resampling whole rounds.** With two rounds they were absurdly narrow, such as 5.35 to 5.49, so fewer
  than four now give none.

## Is the tree quick enough?

Beside the prototype that the targets came from, on six cores with no solver, in turn, with the same 78 kB a reply:

| | This tree | The prototype |
|---|---|---|
| 400/s, median wait in ms | 0.42 to 0.57 | 0.53 to 0.61 |
| 400/s, p99 | 4.9 to 6.0 | 5.1 to 5.6 |
| 400/s, CPU for a query in µs | 476 to 565 | 525 to 590 |
| 4,000/s, p99 | 8.8 and 17 | 12 and 20 |

**Its first Desk run was wrong.** It read 2.8 ms and 10.8, and so made Livesteer look faster than a tree with no logic. The
control read 0.98 and 1.01, since both halves had the same fault. The tree's client was forked from a server process
that an earlier measurement had started on what were now the ranks' cores, so it shared a core with a spinning rank. It now
sets its own affinity; I found that by reading the code, and the Desk run has not been repeated. A control shows noise and not bias: a floor must also be checked against the hardware's column.

A delayed client sends in clumps, so that run's bare CPU times may be too low. Livesteer's figures stand. At 2f48dd2, tuned, at 400/s and 28 ms steps:

| | Hardware | Bare tree | Livesteer |
|---|---|---|---|
| CPU for a query in µs: gateway, station, agents | 132, 169, 132 | 171, 207, 191 | 615, 384, 934 |
| Median ack and confirmation in ms | 0.45, 15 | | 3.6, 32 |
| A cold boundary in µs: lent frame, ballot only | | | 380, 173; at 61162b4, 522 and 317 |

A boundary is timed in one real rank, around the ballot, the binding, `apply` and `publish`. It leaves out borrowing and
releasing arrays, which took 47 µs a step, and a regrid's calls to `edit`, which came to as much again.
