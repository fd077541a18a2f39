# A reserve for newcomers, and bursts for the crowd

## The problem

In a lasting overload the queries' balance stays near zero, and swings below it. So even a caller who is first in the fair order waits for others' debt.
Three fixes ([327](bugs/bug-327-crowd-refuses-newcomer.md), [376](bugs/bug-376-newcomer-waits-in-crowd.md), [167](bugs/bug-167-late-service-after-faults.md)) had the crowd leave savings once it had had two fifths of an even share.
With less, a crowd left nothing. With more, callers who left nothing starved the rest. Both came from leaving savings that anybody could take, without limit.

## The rule

1. A caller **presses** once it has kept waiting, or passing others who wait, for longer than a burst may last, which is 2 s.
2. Those who press put a tenth of the income into a **reserve**, up to half of the savings. Others may pass them while it lasts.
3. The reserve is charged its users' part of what the ranks were charged, and not their estimates. When it is spent, everybody waits alike.
4. Those who press go by **bursts,** each of what 80 ms earn, since a batch costs as much as about ten queries.

So a crowd keeps most of the income however wrong the prices are, and the even share and its constant are gone. `grant/reserve.py` has rules 2 and 3.

## What failed

| Tried | Result |
|---|---|
| Only waiting makes a caller press | Two of sixty were always served from the reserve, so never waited, and used it up |
| Charging the reserve by estimates | Rejected by thought. A lone query costs ten times its estimate, so a stream of new connections would take all the income |
| Learning the average price, with no bursts | Batches shrank to one query. `timers` served 10% |
| Bursts of an eighth of the savings, or of 125 ms | Nothing was served for 4 s where upkeep is dear; and a load of 1.05 times the income had a p99 of 0.5 s |
| Bursts only for modest callers | A heavy one dribbled at a lower threshold, and took most of the income |
| Putting half of the savings by during a loan, on top of the half that a heavy caller leaves | It got nothing until the loan was repaid. That had been committed for 40 minutes |
| Learning the price from any amount of work | It swung between 0.5 and 1 at each report. While savings are short, work now adds up until there is enough |
| Never cutting a user who has had under an even share | With 400 users, the median wait was 1.4 s. Now that lasts only until turns are given without it |
| A dear query's handicap fading by e in 5 s | Dear queries took 80% of the time. It now halves in the first 5 s, and fades ever more slowly |

## Starvation that the new tests found

| Who | Why | Now |
|---|---|---|
| A costly query of a kind that had not been timed | Income was put by only for timed ones, and it could be timed only by running | It is put by for any that may be tried |
| A query that needs a loan | An overload took one small loan after another, and nothing was put by during those | Up to half of the savings is, which ends the overdrafts |
| A dearer query among new connections | They had all had nothing, so the cheapest always went first | Its handicap fades while it presses in vain |

## What it costs

`python -m bench table --case ordinary --step-ms 25 --work 4 --nodes 1 --ranks-per-node 2 --patches 976`, on four cores of a busy machine, served 100, 97.4 and 100% before, and 100% three times after.
With steps of 21 ms, which spend the whole income, one run after served 98.2%. Tuned at 25 and 100 ms, and ordinary at 100, served 100%. The full size was not run.

**Cutting during every stall served fewer queries where upkeep leaves little.** With 2 ms steps, and 60 queries a second beside many commands (`--load commands:60`), 18 to 47% were served, since short waits make small batches.
So a stall cuts a crowd only if over 16 queries have come in the last 0.15 s. Two runs then served 47 and 56%, and two with no cutting in stalls 53 and 62%.
Cutting only while over 64 wait served as many, but the worst timing of `timers` rose to 0.25 s, which is nearly its limit. Before the reserve, seven runs at other times had served 39 to 100%.

**A backlog after a node's return** had 1,997 answers in `tests/overload/test_backlog.py`, which wants over 2,000. Second tries go oldest first, so those with less than a trip left took the window and then expired.
They are now refused if they are still queued. Three seeds at two rates gave 2,054 to 2,127.

With three other seeds, 1 to 3 of 197 tests failed. Two of them fail with those seeds on the older code too. One was a newcomer's refusal, which led to the rule for new callers.
In the other, a user beside a stream of connections that cost ten times their price got 22 and 30% of the queries, where the test wants over 30.
