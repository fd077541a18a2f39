# Is the 5% kept under overload?

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

Not everywhere. At steps of 25 ms and more most readings are at or under about 6%, with intervals too wide to prove 5%.
**At 5 ms steps it is missed**, at 4 to 16%. Of 80 readings, 34 are over 5%, and 11 by more than their interval.

## Method

`python -m bench overload --favour` prints the whole table. These figures are from parts of it, with `--duration 4`,
`--rate 4000` for shared cores and 8,000 for spare ones, and only two loads at 800 ms. There were 2 nodes of 2 ranks, a
core a rank, on a 32-core machine that was busy with other work. Each reading is one run; its 95% interval is over six
blocks of that run, so it leaves out whatever differs between runs.

A bare twin runs at the same time, and the two swap cores four times a second. Freezing them in turn would let the
budget save up while nothing steps, which matters most under overload. Two things fooled the first readings:

- They were -7 to -39%. The kernel shares cores out by session, and the twin was in the load generators'.
- Lent frames then read -1 to -4% while ranks counted 4%. Lent buffers start on a huge page and bare arrays didn't, which
  made the bare stencil 5.1 ± 1.8% slower. Aligning them to a cache line only gained 0.8 ± 1.6%. The bare run now aligns
  to a huge page, and lent figures taken between the two changes are too low.

## What was wrong, and fixed

With shared cores and 5 ms steps, every load first cost 5 to 10%, and a storm 14 to 15%.

| Cause | How it showed | Change |
|---|---|---|
| Reporting a frame costs an agent about 1.1 ms with cold caches, and nothing paced it | 2.9% of a core with almost no queries; 6% in a storm | It counts against frames, as do the solver's edits: 1.9% and 2.0% |
| Fixed costs were capped in each step, and come in lumps, so most were forgiven | Ranks counted up to 8.6% and went on | The cap is on their mean |
| Every batch of commands wakes each agent several times | Queries fell to 0/s in a storm | Four batches a second, at half the share, while agents are in debt |
| Commands took budget as unused that fixed costs had spent | Storms at 25 ms, spare: 8.8 ± 1.9% lent, 10.1 ± 2.2% copied | Only what is really left: 4.7 ± 3.8%, 5.7 ± 4.2% |

The price is capacity on shared cores: at 5 ms steps, the standard load was served at 164/s before, and 12 to 79/s after.
Two tries failed. Charging an agent's staging to commands shrank batches to one, and a storm to 7 commands a second.
Barring the client whose costly query caused a long pause moved the others' throughput only from 44 to 53 of 100 a
second, in one pair of runs, and was dropped.

## Added step time, in percent

In brackets is what `livesteer status` showed. Bold is over 5% by more than its interval. The last change above is in
the rows from 100 ms up and in the spare 5 ms rows; the others are in all.

| Step | Agents | Frames | standard | tenfold | gathers | costly | runaway | storm |
|---|---|---|---|---|---|---|---|---|
| 5 to 6 ms | spare | lent | 6.9 ± 4.2 (3.4) | **10.9 ± 3.3** (3.3) | **12.3 ± 4.9** (3.1) | 10.0 ± 6.9 (3.2) | **10.3 ± 3.8** (3.4) | **16.3 ± 6.6** (6.3) |
| 6 to 7 ms | spare | copied | 4.7 ± 7.7 (3.7) | 5.4 ± 1.2 (3.6) | **6.0 ± 0.6** (3.6) | 6.7 ± 6.4 (3.8) | 5.4 ± 1.6 (4.0) | **10.3 ± 1.4** (6.6) |
| 5 to 6 ms | shared | lent | 8.0 ± 4.0 (6.9) | **9.7 ± 2.9** (5.3) | **12.5 ± 6.3** (5.1) | 8.3 ± 6.0 (4.8) | 13.6 ± 11.3 (9.7) | 9.4 ± 8.0 (8.0) |
| 6 ms | shared | copied | 10.1 ± 6.6 (6.4) | 7.3 ± 3.1 (5.4) | 6.0 ± 6.3 (6.1) | 3.7 ± 4.7 (5.7) | 6.7 ± 3.5 (4.9) | 9.2 ± 6.7 (8.2) |
| 29 to 32 ms | spare | lent | 3.1 ± 1.6 (1.3) | 2.1 ± 2.6 (1.3) | 3.6 ± 4.2 (1.4) | 3.8 ± 1.4 (1.4) | 2.4 ± 1.9 (1.4) | **8.8 ± 1.9** (6.1) |
| 22 to 29 ms | spare | copied | 3.0 ± 5.8 (2.5) | -0.1 ± 5.8 (2.3) | 2.2 ± 4.6 (2.7) | 5.2 ± 12.1 (2.7) | 1.8 ± 4.5 (2.5) | **10.1 ± 2.1** (6.8) |
| 36 to 47 ms | shared | lent | 2.0 ± 8.0 (4.6) | 5.4 ± 2.6 (4.6) | 5.2 ± 3.6 (4.5) | 5.0 ± 5.2 (5.0) | 3.1 ± 4.2 (3.2) | 5.3 ± 2.5 (5.6) |
| 31 to 42 ms | shared | copied | 4.7 ± 2.2 (4.8) | 4.9 ± 2.7 (4.2) | 3.1 ± 4.5 (4.1) | 4.2 ± 4.3 (4.5) | 6.1 ± 5.9 (7.4) | 2.3 ± 10.5 (6.4) |
| 128 to 155 ms | spare | lent | 0.8 ± 5.2 (0.5) | 3.6 ± 5.7 (0.5) | -0.6 ± 4.6 (0.5) | 2.4 ± 4.8 (0.4) | 4.9 ± 11.2 (0.5) | 3.0 ± 4.3 (3.1) |
| 119 to 175 ms | spare | copied | 2.3 ± 2.7 (2.3) | 4.8 ± 9.2 (1.9) | 2.7 ± 4.4 (1.8) | 1.8 ± 2.0 (2.0) | 1.2 ± 6.7 (1.9) | 1.0 ± 4.5 (4.3) |
| 84 to 100 ms | shared | lent | 3.2 ± 7.9 (4.6) | 3.4 ± 2.2 (3.2) | 5.7 ± 3.1 (4.9) | 4.2 ± 4.0 (3.8) | 2.0 ± 6.7 (1.8) | 6.2 ± 5.6 (4.8) |
| 95 to 120 ms | shared | copied | 3.4 ± 4.0 (4.4) | 4.1 ± 2.4 (4.3) | 5.2 ± 9.1 (4.0) | 4.5 ± 2.8 (5.7) | 3.5 ± 1.4 (3.1) | 4.9 ± 5.0 (4.9) |
| 958 to 1,009 ms | spare | lent |  |  | 2.8 ± 2.0 (0.1) |  |  | 6.0 ± 3.8 (3.3) |
| 1,065 to 1,117 ms | spare | copied |  |  | 1.3 ± 4.2 (0.6) |  |  | 3.9 ± 5.3 (3.4) |
| 984 to 1,036 ms | shared | lent |  |  | 2.0 ± 2.8 (2.8) |  |  | 4.2 ± 2.9 (5.1) |
| 1,095 to 1,124 ms | shared | copied |  |  | **8.4 ± 3.2** (3.2) |  |  | 4.4 ± 2.2 (4.3) |

At 5 ms, and with a spare core, ranks count 3 to 4% and the step grows by 5 to 12%, storms aside. So the rest is cost
that no clock in a rank sees. It grows with load for lent frames and hardly for copied ones, which points at agents
reading the solver's own buffers. That is a guess: it has not been profiled. The one high reading at 800 ms was not
repeated.

## Queries served a second, whole and fresh

Offered: standard 400; tenfold and gathers 4,000 shared and 8,000 spare; costly 1,500; beside a runaway or a storm, 100
from the normal clients. Tenfold is about ten times capacity or more on shared cores, but only 2 to 4 times on spare
ones. In brackets is the p99 of those served, in ms.

| Step | Agents | Frames | standard | tenfold | gathers | costly | runaway | storm |
|---|---|---|---|---|---|---|---|---|
| 5 to 6 ms | spare | lent | 398 (9) | 1,883 (2,837) | 1,827 (2,674) | 392 (3,533) | 100 (73) | 103 (78) |
| 6 to 7 ms | spare | copied | 236 (27) | 908 (1,108) | 1,884 (762) | 112 (1,841) | 24 (105) | 41 (89) |
| 5 to 6 ms | shared | lent | 12 (1,372) | 163 (4,666) | 62 (4,135) | 40 (4,618) | 47 (3,605) | 75 (983) |
| 6 ms | shared | copied | 73 (1,495) | 300 (4,397) | 128 (4,345) | 0 (-) | 69 (3,882) | 58 (4,931) |
| 29 to 32 ms | spare | lent | 398 (19) | 1,332 (2,567) | 675 (4,035) | 320 (3,633) | 98 (118) | 103 (108) |
| 22 to 29 ms | spare | copied | 172 (14) | 510 (2,766) | 346 (2,101) | 109 (3,294) | 18 (106) | 47 (311) |
| 36 to 47 ms | shared | lent | 218 (2,405) | 179 (4,590) | 123 (4,517) | 0 (-) | 0 (-) | 30 (4,642) |
| 31 to 42 ms | shared | copied | 12 (871) | 84 (4,398) | 101 (4,432) | 71 (3,073) | 42 (2,525) | 25 (942) |
| 128 to 155 ms | spare | lent | 398 (4) | 4,111 (1,181) | 7,345 (268) | 905 (2,085) | 101 (20) | 103 (95) |
| 119 to 175 ms | spare | copied | 354 (4) | 700 (2,930) | 1,049 (2,929) | 642 (2,205) | 80 (23) | 80 (359) |
| 84 to 100 ms | shared | lent | 396 (440) | 482 (2,017) | 310 (4,602) | 0 (-) | 29 (1,409) | 58 (2,684) |
| 95 to 120 ms | shared | copied | 58 (849) | 193 (4,658) | 138 (4,667) | 0 (-) | 0 (-) | 0 (-) |
| 958 to 1,009 ms | spare | lent |  |  | 4,364 (3,308) |  |  | 105 (166) |
| 1,065 to 1,117 ms | spare | copied |  |  | 2,870 (4,095) |  |  | 105 (149) |
| 984 to 1,036 ms | shared | lent |  |  | 493 (4,480) |  |  | 80 (4,318) |
| 1,095 to 1,124 ms | shared | copied |  |  | 288 (4,557) |  |  | 39 (857) |

## Refusals and commands, in ms

The p99 time to a refusal, then the longest ack and the longest confirmation of one more client's commands. It waits 6 s
for a confirmation.

| Step | Agents | Frames | standard | tenfold | gathers | costly | runaway | storm |
|---|---|---|---|---|---|---|---|---|
| 5 to 6 ms | spare | lent | - / 8 / 22 | 80 / 162 / 418 | 68 / 171 / 483 | 40 / 45 / 187 | - / 28 / 188 | - / 108 / inf |
| 6 to 7 ms | spare | copied | - / 4 / 14 | 48 / 104 / 322 | 51 / 80 / 294 | 23 / 41 / 214 | - / 25 / 132 | - / 84 / inf |
| 5 to 6 ms | shared | lent | 20 / 44 / 61 | 8 / 14 / 78 | 4,726 / 60 / 109 | 252 / 6 / 19 | 1 / 4 / 158 | 16 / 47 / inf |
| 6 ms | shared | copied | 1 / 4 / 66 | 2 / 6 / 37 | 4 / 5 / 70 | 48 / 4 / 20 | 1 / 6 / 61 | 4,998 / 103 / inf |
| 29 to 32 ms | spare | lent | - / 14 / 59 | 376 / 135 / 456 | 1,371 / 300 / 548 | 546 / 143 / 273 | 285 / 63 / 157 | - / 152 / 5,853 |
| 22 to 29 ms | spare | copied | - / 16 / 56 | 103 / 276 / 647 | 121 / 298 / 447 | 86 / 80 / 309 | 58 / 31 / 172 | - / 63 / 4,010 |
| 36 to 47 ms | shared | lent | 4 / 14 / 111 | 32 / 26 / 83 | 46 / 32 / 118 | 4 / 10 / 83 | 4 / 10 / 81 | 34 / 76 / inf |
| 31 to 42 ms | shared | copied | 58 / 11 / 106 | 9 / 14 / 83 | 4 / 12 / 61 | 255 / 9 / 67 | 3 / 10 / 69 | 286 / 63 / inf |
| 128 to 155 ms | spare | lent | - / 4 / 151 | 81 / 294 / 807 | - / 261 / 588 | 55 / 36 / 372 | - / 7 / 163 | - / 49 / 3,822 |
| 119 to 175 ms | spare | copied | - / 5 / 186 | 141 / 472 / 1,708 | 162 / 343 / 1,766 | 60 / 116 / 412 | - / 19 / 222 | - / 94 / 3,560 |
| 84 to 100 ms | shared | lent | 1 / 4 / 152 | 4 / 8 / 194 | 40 / 8 / 200 | 1 / 5 / 130 | 0 / 4 / 149 | 24 / 70 / inf |
| 95 to 120 ms | shared | copied | 40 / 8 / 138 | 16 / 13 / 190 | 4,704 / 9 / 226 | 216 / 8 / 175 | 3 / 9 / 97 | 292 / 47 / inf |
| 958 to 1,009 ms | spare | lent |  |  | 165 / 434 / 3,295 |  |  | - / 180 / 6,035 |
| 1,065 to 1,117 ms | spare | copied |  |  | 191 / 458 / 4,028 |  |  | - / inf / inf |
| 984 to 1,036 ms | shared | lent |  |  | 4,705 / 9 / 1,095 |  |  | 4,765 / inf / inf |
| 1,095 to 1,124 ms | shared | copied |  |  | 4,743 / 12 / 1,038 |  |  | 4,832 / inf / inf |

## What holds, and what doesn't

- No checked answer was wrong. Commands pass while queries are refused, and the median refusal takes about 1 ms.
- With a spare core and lent frames, a runaway takes nothing from the other 39 clients but some of their p99.
- **On shared cores a runaway does starve them**, to 0 to 70% of what they ask. A costly query can't be split, and its
  debt stops everyone for seconds. Agents would have to answer it in slices.
- **Served queries wait for seconds** when many clients are over capacity, and some are refused only at their deadline.
  Each client may always queue one, so 400 clients make a queue of 400.
- **Useful throughput is not level with a spare core.** At 8,000/s most answers are stale by the time they are decoded.
  The gateway has no limit on its own CPU, but the generators shared their cores too, and the two were not told apart.
- **Copied frames are often stale** at steps of 100 ms and less, since the budget allows too few of them.
- **A storm delays everybody's commands** by 3.5 s to more than 6. Each of 40 clients may have 64 waiting, and the log
  is applied in order.
- **Gathers nearly stop** under a flood of queries: 0 to 2 MB/s on shared cores, and 5 to 72 on spare ones.
- Agents stayed under 130 MB, and gateways under 135. **A station reached 171 MB** at 8,000 queries a second.

## A second pass at admission

The tables above are from before these changes. Each figure below is one run of `bench overload --favour --frames lent`.

| Problem | Change | Before | After |
|---|---|---|---|
| A runaway on shared cores starved the others | While the budget is tight, a caller with five times the others' mean cost is refused, and has one costly query in flight at most | 0 of 100/s at 25 ms steps; 29 at 100 ms | 43 and 84 in two runs; 97 in both |
| At 8,000/s, queries older than 100 ms gave back their share of the window, so a saturated gateway had no window | Only when every station that it waits for is quiet, or says that it is waiting too; a slot is at least 0.2 ms | 1,332/s fresh, station 171 MB | 3,745/s, station 51 MB |
| Each of 400 clients could always queue one | Newcomers are refused once a turn takes over 0.5 s | Served p99 2.6 s | 1.4 s |
| Each storming client could have 64 commands waiting | Two, plus its recent rate, once 128 wait in all | Another client's confirmation took 5.9 s or more at 25 ms steps; 3.8 s at 100 ms | 3.8 s; 2.0 s |

Capping every caller's cost in flight, not just its costly queries, was tried first. We dropped it because a capped
caller at the head of the queue stops the batch for everybody, but the runs don't show that: the standard load on shared
cores at 25 ms steps was served at 87/s with the cap and 30/s without, and at 218/s in the table's run with 36 ms steps.
The modest client in `tests/overload` may no longer be refused at all.
