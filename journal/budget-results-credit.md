# What the budget holds to, with admission by credit

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

Measured at 28703b6. Since `budget-results.md`, admission was rewritten, refused floods go on trial, spare cores batch when short
of credit, frames keep a reserve, and upkeep could take three quarters of the aim. That last was undone afterwards
(`speed-boundary.md`), and affects only the rows at 5 ms.

## Every load, step time, frame and placement

The method and command are those of `budget-results.md`, on three machines a row. Turns were 2 s, or 3.2 s at 100 ms steps and
14 s at 800. Added step time in percent, with the worst machine in brackets. A dagger means that only one or two machines had
finished when they were given back; two storms at 800 ms had none.

| Agents | Frames | Step, ms | Standard | Tenfold | With gathers | Costly views | Storm |
|---|---|---|---|---|---|---|---|
| spare | lent | 5 | 5.0 ± 1.1 (6.3) | 5.0 ± 1.6 (6.6) | 5.9 ± 1.8 (8.8) | 4.2 ± 1.6 (5.8) | 4.6 ± 1.2 (6.5) |
| spare | lent | 25 | 0.8 ± 1.0 (1.4) | 3.7 ± 1.3 (4.2) | 4.9 ± 1.3 (6.8) | 5.7 ± 2.4 (8.0) | 3.4 ± 0.9 (4.4) |
| spare | lent | 100 | 1.7 ± 1.5 (2.4) | 3.0 ± 1.5 (3.4) | 3.1 ± 1.2 (3.7) | 5.9 ± 1.7 (7.4) | 2.3 ± 1.9 (2.2)† |
| spare | lent | 800 |  |  | 2.6 ± 4.5 (7.0) |  | 7.7 ± 2.3 (7.7)† |
| spare | copied | 5 | 3.1 ± 1.6 (4.2) | 4.2 ± 2.4 (4.5) | 4.0 ± 2.3 (4.6) | 3.8 ± 1.4 (5.5) | 3.8 ± 1.6 (4.2) |
| spare | copied | 25 | 4.0 ± 1.0 (4.7) | 4.0 ± 1.6 (4.3) | 5.3 ± 2.2 (6.6) | 6.3 ± 1.9 (8.7) | 3.3 ± 2.0 (4.1) |
| spare | copied | 100 | 2.0 ± 1.8 (3.6) | 4.8 ± 2.1 (5.3) | 4.7 ± 1.9 (7.2) | 2.0 ± 1.7 (4.1) | 5.0 ± 2.1 (5.4) |
| spare | copied | 800 |  |  | 1.9 ± 2.3 (5.3) |  |  |
| shared | lent | 5 | 4.9 ± 1.2 (5.7) | 6.5 ± 1.8 (8.0) | 4.4 ± 2.5 (4.5) | 4.8 ± 1.7 (5.1) | 4.9 ± 1.3 (6.4) |
| shared | lent | 25 | 5.7 ± 2.7 (7.5) | 3.6 ± 2.4 (5.0) | 6.9 ± 2.9 (8.6) | 6.3 ± 2.8 (12.5) | 2.5 ± 3.4 (4.2) |
| shared | lent | 100 | 2.1 ± 2.1 (2.8) | 3.4 ± 1.7 (4.5) | 6.4 ± 3.1 (9.1) | 4.3 ± 1.8 (5.3) | 6.6 ± 3.2 (9.9) |
| shared | lent | 800 |  |  | 4.2 ± 2.5 (8.1) |  | 2.9 ± 2.8 (3.7)† |
| shared | copied | 5 | 5.0 ± 2.7 (5.8) | 4.7 ± 1.8 (6.7) | 6.8 ± 2.2 (9.2) | 5.2 ± 1.8 (5.8) | 4.6 ± 1.5 (7.4) |
| shared | copied | 25 | 3.8 ± 1.5 (4.6) | 3.8 ± 1.6 (4.6) | 3.9 ± 1.5 (6.7) | 3.5 ± 1.6 (4.5) | 3.0 ± 1.1 (4.5) |
| shared | copied | 100 | 3.7 ± 2.2 (5.6) | 5.6 ± 2.0 (9.7) | 4.4 ± 1.4 (5.0) | 4.2 ± 2.1 (5.6) | 5.1 ± 2.4 (6.3) |
| shared | copied | 800 |  |  | 3.9 ± 2.4 (6.1) |  |  |

The 54 overloads average 4.5%: 4.3 ± 0.5 with a spare core and 4.7 ± 0.5 without. Fifteen are over 5%, and one by more than its
interval, on a single machine. They scatter by 1.3 points, of which 1.05 is the measurement's. So about a quarter are probably
over in truth, by up to a point or so. **That is no better than before**, and the lower floor shows no gain at 5 ms steps with
shared cores. Each figure includes what the flood's own generators do to the machine (`bench-neighbour.md`).

An aim of 60% of the budget, in place of 72, would bring nearly all under. It would also halve what shared cores serve at 25 ms
steps, to make up for a cost that is partly not steering's. `budget-aim.md` has what it did.

Queries served a second, whole and fresh, with the p99 of those in ms:

| Agents | Frames | Step, ms | Standard | Tenfold | With gathers | Costly views | Storm |
|---|---|---|---|---|---|---|---|
| spare | lent | 5 | 201 (4) | 631 (130) | 657 (97) | 78 (150) | 84 (86) |
| spare | lent | 25 | 203 (3) | 5,757 (657) | 6,550 (567) | 242 (183) | 99 (81) |
| spare | lent | 100 | 200 (4) | 2,544 (275) | 2,346 (504) | 192 (272) | 105 (12) |
| spare | lent | 800 |  |  | 2,329 (1,756) |  | 100 (68) |
| spare | copied | 5 | 63 (242) | 410 (863) | 317 (941) | 77 (366) | 53 (2,425) |
| spare | copied | 25 | 178 (4) | 1,018 (431) | 791 (567) | 117 (227) | 92 (249) |
| spare | copied | 100 | 198 (4) | 2,854 (338) | 2,818 (361) | 229 (250) | 97 (198) |
| spare | copied | 800 |  |  | 3,256 (2,224) |  |  |
| shared | lent | 5 | 70 (541) | 156 (454) | 106 (520) | 5 (577) | 24 (652) |
| shared | lent | 25 | 162 (475) | 210 (368) | 191 (355) | 56 (392) | 28 (535) |
| shared | lent | 100 | 203 (110) | 674 (392) | 587 (398) | 98 (293) | 102 (221) |
| shared | lent | 800 |  |  | 1,806 (2,101) |  | 102 (163) |
| shared | copied | 5 | 58 (747) | 260 (430) | 133 (660) | 9 (694) | 7 (2,691) |
| shared | copied | 25 | 120 (353) | 378 (343) | 263 (374) | 50 (467) | 25 (679) |
| shared | copied | 100 | 196 (202) | 424 (384) | 289 (436) | 68 (275) | 82 (576) |
| shared | copied | 800 |  |  | 716 (1,842) |  |  |

Waits under overload on shared cores fell to about a third, and service beside gathers no longer collapses. Some things got worse,
though the machines were not the same ones:

- With a spare core, floods at 100 and 800 ms steps are served at half the rate or less. The gateway's CPU limits them, so they
  are now on trial, and rest in every other period until their price is known.
- On shared cores at 25 ms steps, 149 to 162 of the standard 200 were served, against 187. Queries that used to wait a second
  are refused.
- With copied frames at 5 ms steps, two thirds of the standard load's replies are stale.

No checked answer was wrong, and no steering process passed 124 MB.

## Against in-band, with no spare core

Three machines a row, 4 ranks and 25 ms steps, `--turn 4 --turns 12 --settle 1.5`.

| Asked, a second | Livesteer served | Added, % | In-band served | Added, % |
|---|---|---|---|---|
| 200 | 149 | 5.0 ± 2.0 | | |
| 400 | 224 | 5.1 ± 3.6 | All | 6.2 ± 2.3 |
| 600 | 287 | 4.7 ± 2.0 | All | 5.6 ± 1.6 |

Beside a runaway, the other 39 got 87 of their 100 a second at a p99 of 278 ms, against 42 before.

## Separate machines, at 954f904

`bench stage` with 32 nodes, one gateway and one station; both stages ran at once. Steps were slow and uneven, so the intervals
are too wide to confirm anything. All 104,975 answers passed the checker, 20,079 of them only for sense, and so did 1,410 commands.

| Agents | Load | Step, ms | Added, % | Served a second | p99 of those, ms | Confirmed, p99, ms |
|---|---|---|---|---|---|---|
| Spare core | Standard, steered throughout | 220 | | 398 | 60 | 620 |
| | Standard, by turns | 231 | 2.5 ± 6.5 | 394 | 359 | 541 |
| | 8,000 a second, and gathers at 0.09 GB/s | 227 | 4.9 ± 6.7 | 177 | 1,920 | 1,620 |
| One core for all | Standard, steered throughout | 201 | | 62 | 480 | 398 |
| | Standard, by turns | 187 | 2.6 ± 11.2 | 110 | 424 | 414 |
| | 4,000 a second | 205 | 5.2 ± 12.6 | 51 | 474 | 444 |

The flood with gathers was served at under half the standard load's rate, and its acks took 1 s at p99. One gateway's link carried
all of it, and queries were on trial; we did not separate the two.

## The Desk

Batching for a spare core that is short of credit took 4,000 a second from 1,760 and 2,020 served to 2,740, 3,290, 2,880 and 2,550.
The busiest agent needs 28% of its core and earns 21. At a price of 0.06 all were served, at a p99 of 13 ms, and steps grew by
5.3 ± 3.0%. With cores kept awake they grew by 2.5 ± 3.2%, and the p99 was 110 ms. That is too near the promise, so the price stays.

## Beside the baseline

In turn on one 32-core virtual machine, which was a third as fast as the Desk and whose host was busy. `bench desk --work 5.6`
gave steps of 79 to 127 ms there.

| Round | Baseline dc2d7c2: p99, ms | 28703b6 | At `--work 27` | Served of 4,000 a second | Of 2,500 | Of 400, at 12 to 25 ms steps |
|---|---|---|---|---|---|---|
| First | 60 | 41 | 8.9 | 1,945 | 1,235 | 195 |
| Second | 15 | 6.1 | 8.8 | 1,807 | 1,660 | 203 |
| Third | 32 | 28 | 58 | 1,133 | 933 | 93 |

The last column is the price of the lower floor. Such a machine's upkeep is that of 5 ms steps on the Desk, and its frames can't
be paid for often enough: half its replies were stale.

## A gather that paid for its own waiting

After the floor was lowered, a test's small gathers took 6 s in place of 0.1. A stream in debt looked at the budget every 4 ms,
each look was charged, and the looks took all of an income of 2.5% of a core. It now sleeps for the debt, and those gathers take
0.6 s. Shared cores looked every 20 ms, so this may have slowed their scatters too; those were not timed again.
