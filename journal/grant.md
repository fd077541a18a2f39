# One grant

## The problem

At 61162b4 the budget was about 2,000 lines in 18 files, with 130 constants and 14 feedback loops. It refused queries
while status showed 3% of 5, and nobody could say beforehand what it would serve. Trials and learned prices had been
added because the work was too dear to price safely. Once native kernels and the boundary lane made the work cheap, a
fixed price could be wrong by half and still leave room.

## What was built (8609914)

The ranks earn 85% of the budget, in whole microseconds, from votes alone. Upkeep is paid first, and the rest fills two
balances. A gateway has one fair queue, and spends what the ranks report. `grant/` is about 600 lines of pure logic.

| Standard load, served whole and fresh | Accounts and trials (61162b4) | One grant |
|---|---|---|
| Own memory, shared cores, about 25 ms steps | 1 to 3% | 100% |
| 128 machines, lent memory and a spare core | 5 to 16% | 100% |
| 128 machines, own memory and shared cores | none | 84 to 97% at first; see [scale](scale.md) |

Most of that gain is the cheaper work, and not the accounting. [The Desk's rows](desk-results.md) compare the two
commits on one machine.

## What we got wrong, in order

**A single balance locks everybody out.** One slow view costs many seconds of income. So a charge that no balance could
hold becomes a loan, repaid from a tenth of the income and from any surplus, and only costly requests wait for it. The
same goes for a copy of the whole state: charged at once, it emptied the savings every few seconds, and the p99 read
560 to 890 ms. A review then found that a steady overload could escape through loans, and that was closed.

Closing it reopened the lockout. Any loan, even a copy's, made the next large charge take all that a balance can hold, and a
charge just below that size was never lent. On busy cores a stock maximum waited 2 to 6 s behind another client's slow view. Now a
charge of over a quarter of the savings that would overdraw them is lent, unless queries already have a loan. A second view that is
costly and has never been timed, asked during the first one's loan, can still make others wait for one balance's worth.

The lockout had a third form. During a loan, every query over a quarter of the savings waited. A maximum over a million points takes 11 to 14 ms on a busy
core, and waited 4 s with the savings full. Letting through all that the savings could pay for broke the 5% in the simulator. So the limit is half of the savings. With four runs
to a core, failures of that test went from 7 in 36 to 4 in 96. One of those four showed such a query waiting for a slow view that was expected to cost nothing, which is mended too.

**Fixed costs can take the whole income.** At 1 ms steps, ballots and frames took all of it, and one lone query was
refused for 60 s, which saved nothing. Now boundaries are skipped, frames thin out to one in 50 ms before a query is
refused, and upkeep can take only part of the income: 60% then, and 75% now. The same fault came back an hour later through the agent's idle
time, which was charged to queries. That is upkeep too.

**The greatest of many readings is mostly noise.** Upkeep was voted as each rank's last reading, times the ranks on its
core. With 12 ranks that read 1.2%, and 0.7% once each rank spread its own costs over two seconds. Nothing is clipped:
the total paid is the same.

**The busiest core is not the slowest.** We lifted the limit, served everything, and compared the charge with the
growth in step time by turns.

| Run | Charged, % | Added, % |
|---|---|---|
| 5 ranks, a core each, 27 ms steps; 8 machines | 4.3 | 2.5 ± 1.2 |
| 24 ranks on 6 cores, 210 ms steps; 18 machines | 4.3 | 2.1 ± 0.7 |

So the ranks now also vote their wait in the reduction, and the busiest core is charged for what went beyond its slack.
That alone would read too little, because a late rank holds up its neighbours in the halo exchange, and they then look
late at no cost of their own. So there is a floor: all of the cost up to 16 ranks, and less beyond. With a floor of 0.4:

| Run, own memory on shared cores, nothing refused for credit | Charged, % | Added, % |
|---|---|---|
| 2 machines of 8 cores, 64 ranks | 5.1 | 5.0 ± 2.1 |
| 16 of 8 cores, 512 ranks | 6.3 | 0.6 ± 3.0 |
| 128 of 8 cores, 4,096 ranks | 5.9 | 7.9 ± 7.2 |
| 32 of one core, 128 ranks | 6.0 | 11.2 ± 4.4 |

These don't settle it. We took the floor down to 0.3 and applied it to commands too, on the evidence of the second row
and the crowded farm. The last row says that on a single core an agent costs about twice its CPU time, since the
kernel's work on its packets lands on the same core, so that price went from 1 to 2. **The floor is the weakest number
in the budget:** a sharper measurement at scale could move it either way.

**A gateway's estimates don't add up.** Each query's cost is that of its own busiest core, and different queries hit
different cores. On 32 machines the sum was several times the charge, and two thirds of the load was refused with
credit in hand. A gateway now divides what the ranks were charged by what it estimated. Taken period by period that
ratio fed on itself: a gateway that was held back saw others' spending against its own small sum. It is summed over
several periods.

**Savings that nobody wanted starved the queries.** After a debt, half of the income refilled the commands' balance
even with few commands coming. Above a quarter full, it now gets what commands use and an eighth of the income.

**One hiccup spoilt an estimate.** A query's time was the longest of any rank's, by the wall clock. With four ranks to a
core that is often a lost time slice: on 512 ranks a query was put at 13 ms, where it takes 0.15. The ratio above then fell
to its floor to make up for that, and queries were refused with the savings nine tenths full. Timing kernels by the thread's
clock was not enough by itself: a virtual machine still gave readings of 10 ms, each of which raised an estimate 25 times. So a leap counts only
if the next answer repeats it. Before both, 113 queries in 30 s were refused on 16 machines; after, none in 17 runs on 4.

**A higher income for a needy queue** (95% of the budget while the savings are nearly gone) was built and dropped. The
model showed that any crowd of modest clients could then hold the run at the very limit, with nothing left for the
costs that no clock shows.

## Prices

| Agent | Price | Evidence |
|---|---|---|
| Spare core | 0.05 | A prototype at 44 to 64% of a core added 0.8 to 6%. At 0.1, a node of 32 ranks was charged 2% for an idle core's work |
| Spare core, gathers | 0.1 | [One pace](bulk-one-pace.md) |
| Shared cores | 0.15, and whatever passes the ranks' slack | [Traces of every rank](agent-placement.md). Fixed prices of 0.5 and 0.35 came first |
| One core | 2 | The last row above |

## What is left

The aim was about 15 constants. There are about 30 shares, prices and times in `grant/constants.py`, and about as many times and
sizes in the queue, the window and the pacing. The window of bytes in flight came back after the old slow-link tests
failed without it. What a solver does about a command's effects is still charged to commands. On 4,096 ranks that is
0.9% for Saltmarsh's new dt, which is the largest part that steering can't make cheaper.
