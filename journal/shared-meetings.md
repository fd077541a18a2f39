# Commands share their meetings, for every solver

## The problem

A batch of commands can add collectives to a step, which we call meetings. Between machines each costs 20 ms or more, whatever the batch's length.

- For a solver that calls `agree`, their time went on the users' bills. Gateways then held acks back, which saves nothing until batches come less often than steps. With 20 ms added to each collective, 81 of 140 commands were taken, and acks took up to 25 s on real machines.
- For a solver that doesn't, [an estimator](meetings.md) with two debts and six constants spaced the batches. It took [handlers that are slow on different ranks](bugs/bug-1432-handlers-in-turn-taken-for-a-stop.md) for a stopped rank.

## The rule

Meetings are a kind of spending of their own, with one account. They get what other work leaves of 70% of the budget, and at least 20% of it. An overdraft sets the gap between batches, up to 5 s, and nobody is billed.
Only two collectives of a batch count as shared. Any more are its handlers' own, and are billed, so one user's storm of handlers doesn't slow everybody's commands.
If meetings at long gaps still take over half of the budget, they are billed after all, as before.

With no `agree` the gap is fixed: an overdraft brings 5 s at once, until no command has come for 5 s.

## What was tried

These are the simulator's uneven ranks with 40 ms steps, a barrier of the solver's at every fortieth step, and four commands a second. Most of a meeting's loss shows only in that barrier.

| Rule with no `agree` | Added, % | Status, % |
|---|---|---|
| The old estimator, four seeds | 4.4 to 4.7 | 1.0 to 1.1 |
| A gap in proportion to the overdraft, with the seen loss counted four times | 5.4 | 1.9 |
| The longest gap while overdrawn | 7.1 | 3.5 |
| The longest gap until all is repaid, four seeds | 5.6 to 6.2 | 3.2 |
| **The longest gap until the stream ends,** four seeds | 2.7 to 3.6 | 1.1 to 1.3 |

Our wrong guess was that the seen loss is a fixed part of the true one. At gaps of 5 s the barrier hides nearly all of it. The account then looked repaid, and each return to short gaps cost 0.3 s.
The price of the last rule is that somebody who sends one command after another, each as soon as the last is confirmed, stays at 5 s.

Two other attempts failed.

- The debt was first limited to what two gaps would repay at the present share. That share moves with upkeep, so debt was lost, and a run with 400 ms steps added 12%.
- For slow handlers in turn, a period's loss was billed up to its number of collectives times the busiest rank's work. A hundred cheap handlers then made all of a meeting look like work, and 3% of a stream was refused. The bound now applies only to a loss that no lead could explain.

## On real processes

Two MPI ranks took 200 ms a step, with 20 ms added to each collective, today's three calls, and four commands a second, of which a tenth were handlers. All 140 commands were applied in both of two runs, with 0.40 and 0.42 collectives added to a step.
Those runs added 4.4 and 6.7%, each against only 8 s of idle steps on a shared machine, and the status ended at 6.1 and 5.5. The collectives alone come to 3.8%.
Each handler still takes two collectives that no gap can share. The status swung by 1.5 points between batches, so it is now a mean over at least three of them.
