# The cadence: steering at every few steps

## The problem

At full size on busy hosts, [58% of the standard load was served and steering added 10%](where-the-time-goes.md#wide-at-78ad3cb5). Refusing queries saved next to nothing, and the status stayed at 10.6.
We took that to mean that nearly all of the cost was fixed for each boundary that does anything. Sharing boundaries between queries and gathering commands were partial cures, which fell on different steps and left the ballots alone.

**The cadence keeps the fourth promise where the cost really is fixed, and keeps acks prompt. It did not make the full-size run pass, because less of that cost is fixed than we thought.**

## The design

When steering is over its budget, the ranks steer only at every k-th step. There they take in entries, run them ahead, vote, answer all waiting queries, and settle the accounts. A query is answered at the boundary whose ballot found it, as before.
The steps between are rests. A rest's reduction has ten words, which carry `last` and the sensor's times. Schedules, forcings, monitors and the repeats of a resume run there as at any step.

- The sensor splits the cost into a shared part and the rest. The shared part has the ballot's own time, the fixed part of answers, and what commands take beyond their receipts. Users are no longer billed for that last part.
- k grows when the credit of 8 steps is used up, or after 20 s over 93% of the budget. It is chosen to fit under 86%.
- k falls once a shorter one has seemed to fit for two periods. It waits four times longer after each mistake, and falls at once after a slow spell.
- Gateways hold up to four times as many replies, let more handlers be open, and ask again for a reply that reaches them 1.5 steps late.

It replaces `QueryPace`'s shared boundaries and the gathering of commands. The spacing of meetings, of expensive fetches and of ballots at very short steps remain, since each has a cost that the cadence can't see. The source grew by about 240 lines.

k is a whole number. The slowest 1% wait for the longest gap either way, and the stations' timetable needs a regular stride.

## In the simulator

These are `tests/simulator/test_cadence.py` and `test_long_steps.py`. The figures for before are from [the review](review-one-account.md#loads-that-pass-5).

| Load | Added before, % | Now |
|---|---|---|
| A storm of commands, and queries with 12 ms of fixed cost, at 0.25 s steps | 6.3 | Under 5 |
| Queries with 60 ms of fixed cost, at 0.5 s steps | 6.6 | Under 5, serving all |
| Queries with 100 ms of fixed cost, at 1.2 s steps | 8.9 | Under 5, serving all |
| Two floods beside 3.6 points of ballots, at 25 ms steps | 5.5 | Under 5 |
| A slow host at 0.5 s steps, to which steering every step adds 9% | | Under 4.65, serving all, with k = 3 |

`test_rests.py` forces a changing cadence on the generated solvers and the fault trials, and checks the first three promises.

## On real machines

Each row is one run of the standard load, with four ranks a core. Rows in one group ran on the same hosts. The cadence's rules changed between the groups, and [the final rules' runs](full-size-by-cadence.md) have a page of their own.

| Case | Rules | k | Served, % | Added, % | Status | Ack p99, ms |
|---|---|---|---|---|---|---|
| Row, 230 ms, by turns | No cadence | 1 | 86 | 4.5 ± 3.0 | 5.3 | 62 |
| | The first: k fits the shared cost | 5.5 | 58, mostly for stale replies | 3.3 ± 4.1 | 4.5 | 156 |
| The same, steady | The first | About 2 | 99.94 | | 3.9 | 122 |
| Row with one host 2.2 times slower, by turns | The second: a price for each further step | 3 | 61, with none stale | 5.4 ± 3.7 | 5.1 | 115 |
| The same, steady | The second | | 80 | | 5.7 | 89 |
| Wide, 330 ms, by turns | The third: one step at a time | 1 to 6 | 64 | 11.4 ± 5.5 | 14.0 | 120 |
| The same, steady | The third | 4 to 5 | 54 | | 5.5 | 392 |
| Wide, 620 ms, by turns | The third | 3, then 1 | 91 | 6.4 ± 3.1 | 3.6 | 961 |
| The same, steady | The third | | 93 | | 6.2 | 1,281 |

| CPU ms in `end_step` | A bare step | A rest | A steered step |
|---|---|---|---|
| A core of Row | 0.72 | 1.25 | 12 at k = 3, and 18 at k = 5.5 |
| A machine of Wide, with eight cores | 5 | 9 | About 65 at k = 1, and 110 at k = 3 |

So on Wide a cadence of three saves about a third. A rest costs about as much as a ballot with nothing to do, which took 1.3 ms on Row. What it saves is the commands' and the answers' fixed cost.

On one machine, `bench apart --work 1 --collective-ms 20 --nodes 6 --node-cores 1 --slow-node 2.5` served 13% with no cadence and 19% with the first rules. The acks' p99 fell from 16.6 s to 0.1 s.
The machine was busy with other work, and six nodes each answer so much that the marginal cost alone passes the budget. So that rehearsal says little about Wide.

Two known failures were run once each, and neither was cured.

| Case | No cadence | The final rules |
|---|---|---|
| Four commands a second, with three calls and reductions of 20 ms | 135 of 140 applied, adding 9.2% with a status of 4.2 | 128, adding 9.3% with a status of 3.9 |
| A light load on four ranks, with writes to the whole mesh | 31 replies and 2.6 acks a second | 25 and 2.9 |

In the first the status is under the budget, so nothing calls for a cadence. We did not trace the second.

## What it costs on one machine

These are three alternate runs of 40 s each, on a machine that ran nothing else, of 553ef095 and of the third rules on top of it.

| Case | Rules | Served, % | p99, ms | Added, % | Status |
|---|---|---|---|---|---|
| Apart | No cadence | 100 | 322, 154, 168 | 6.9 ± 2.8, 5.3 ± 1.6, 3.6 ± 1.4 | 4.8, 4.9, 5.0 |
| | The third | 100 | 435, 278, 294 | 5.2 ± 1.8, 3.6 ± 1.9, 2.6 ± 1.6 | 4.4, 3.9, 4.1 |
| Noisy | No cadence | 100, 100, 69.5 | 1,086, 943, infinite | 10.5 ± 6.1, 4.6 ± 9.0, 8.8 ± 6.9 | 6.5, 6.6, 6.9 |
| | The third | 100, 100, 94.4 | 1,120, 1,759, infinite | 3.8 ± 7.4, 6.9 ± 4.4, 4.7 ± 5.2 | 5.0, 5.9, 7.3 |

So it is a trade: on Apart, about 1.5 points less for 120 ms more of p99. We kept it because the p99 counts only within the 5%, which two of the three runs without it exceeded, and because it ends four overruns in the simulator.

## Wrong guesses

- **That nearly all of the cost is fixed.** Each command costs every rank about 150 µs even if it misses that rank, and each query has to be looked at. A write that misses already takes a short way, and the rest is spread over decoding, hashes and receipts.
- **That a longer cadence only costs a wait.** The replies of k steps leave in one burst. From three steps on, the last of them arrive two steps late, and count as stale. We also think that a hot node's burst then outgrows the slack that had hidden it.
- **That the measured fixed part could be trusted at any k.** Some marginal cost is measured as fixed, so the estimate grew with k, and k ran away. Now a third step needs a shared cost of 45% of the budget, and 10 s more over it.
- **That room means k may fall.** Where gateways were refusing, the room came of that. k fell, the fixed cost rose, and a flood got half as many answers as a load that fitted.
- **That k could leap to the value that fits.** A spell of 3 s then left waits of nine steps. Beyond gaps of 0.25 s it now grows by a step at a time.

A load's first moments also used to count as proof that it fitted, so some floods had a steady load's credit, and added 10% for 15 s. They no longer do.

## What is left

- The full-size run misses both musts on busy hosts. With k at its limit and queries at their floor, nothing more is shed, and the status passed 10.
- In all four phases on Wide, the load's user owed 93 to 1,430 s for expensive work. By reading, a query's cost is the greatest of any rank's, and one reading over 20 ms is billed at the background rate, which makes it about 30 s of debt. We did not confirm that.
- A rest still runs 16 Python functions, and costs a rank about 0.13 ms more than a bare step.
- A subscription's answers are at least k steps apart, but need not fall on the steered steps. So they can pay the fixed cost a second time.
- While agents answer from frames, every step is steered, and commands no longer gather there.
- A handler, or a write that can't run ahead, is found by one ballot and applied at the next. It waits up to 2k steps.
- The choice of frames on busy hosts was not changed, except that frames don't begin on shared cores while k is over 1.
