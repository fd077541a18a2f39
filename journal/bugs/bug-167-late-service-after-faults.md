# Bug 167: at the default budget, service comes back late after a fault

State: partly fixed

Found by a model, in the fault trials. Commands that had piled up took 12 to 16% of the step, some clients got no query through
for 5 s after a gateway's restart, and four writers got few commands in while gateways were being killed.

**Cause.** From reading: a gateway forgot commands as soon as they had applied, though the ranks had yet to charge for them, so it
could spend the savings several times in a period. A new gateway also [sent all waiting queries at once](bug-151-first-burst-
stalls-solver.md). Each made a debt, which then stopped everybody.

**Fix.** Applied commands count until the next report, and untimed work goes alone.

**That made a backlog slower,** since it was let in only as credit came: the last ack of four writers came 1.7 s after a freeze of 2.5 s. Yet the
run had earned enough during the freeze, and thrown it away. Commands may now save up to 2 s of income more, but no more than they have lately
spent, so a burst from a quiet start gets nothing extra. All those acks now come within a second. Acking on credit was not chosen: the
wait would only have moved behind the ack.

**Service took 25 to 30 s to return** after storms, on a busy machine. We logged the accounts in a like trial with no faults. Upkeep left queries 0.3% of the
time, but the savings, and the gateway's idea of what they earn, went by the whole 4.25%. A burst overdrew them by 47 ms, and nothing was served for 17 s.
Gateways now count with what upkeep leaves, and a debt of over a second of that becomes the queries' loan, if they have none. In the model of
`tests/overload/test_admission.py`, the longest time with nothing served fell from 10 s to 2.

**Tests.** That one, and `tests/races/test_beyond_the_budget.py`. Both failed before.

**Cost.** After a fault, one boundary may apply up to 3 s of income in commands, which is 127 ms.

**Three more causes** showed in the accounts of [`abacus-timers`](bug-161-pipelining-client-starved.md), where no query was served for 20 s together.

| Cause | Fix |
|---|---|
| Gathers share an account that was never charged, so they always went first, and took all of a small income | With over a quarter of the recent work, they must leave half of the savings |
| Spare frames were charged to the queries, whose debt grew with none served | What their balance can't pay is the frames' loan, which makes frames rarer |
| With over 64 callers, one that pressed stopped those behind it that didn't | It stops only those that press |

Each has a test that failed before, in `tests/overload/test_admission.py` or `tests/grant`.

**A fourth cause.** Queries for the ranks were priced without the agents' carrying, and a gateway learnt no better from so little work. One burst spent 25 times its estimate.
Carrying is now in the price, and while savings are short, work adds up until the gateway can learn from it.

**Tried and taken back.** Letting a gateway learn a ratio of up to 4 cut the deepest debt, but served fewer queries. That is because batches then [shrink to one query](../overload-reserve.md).
A report may also not yet count the last batch, so a gateway can spend the same savings twice. Carrying the shortfall over to the next period failed three tests of costly queries and overloads.

**Left.** Where upkeep takes the whole budget, one batch or gather costs a second of income or more. In `abacus-timers`, 19 of 85 spans of 2 s served no query, and never more than two in a row. Before, 9 of 16 did, and three in a row.
That ends only with [less upkeep](bug-161-pipelining-client-starved.md).

## Seed 7567

One of 600 fresh seeds left an acked command unapplied for over 12 s after its faults have healed. Nothing is lost. Batches of dear commands take up to 0.26 s where 0.05 is allowed,
seemingly because the stopwatch is read only after handlers, and the debt then stops all commands. Slowing the backlog first made the seed pass with a hold of 11 s, and an unrelated change made it fail again.
A patch ran a batch every 8 s until the debt was twice as large. It passed that seed and fifty others, but left the cause and let commands take more of the step, so it was not taken.

**Cause.** A trace showed that any debt over half a second stopped a backlog outright, even one that a rank's stall had left. And gateways went on acking commands, which could only wait behind it.

**Fix.** A backlog now slows down as its debt grows, but never waits longer than it takes to pay for its last batches. While the ranks slow one, gateways ack nothing more but cancellations, and say why at the timeout.
In the controller's model, batches of 0.26 s come 7.5 s apart at most, even after a stall of 10 s. That debt had stopped them for four minutes.

**Cost.** Others' commands are refused while the backlog lasts, where they were acked and then held. An old debt is not paid back during a backlog.

**What can't be mended.** A frozen or dead run acks commands before their handler has been timed. If they prove slow, one that was acked behind them must wait: the log has one order, each must apply, and 3 s of handlers take 75 s of the budget.
Acking only a few untimed commands during a fault would bound that, but would refuse the ordinary burst of cheap ones.

**Tests.** `tests/races/test_expensive_commands.py` has both, the last as an expected failure. The pace is in `tests/budget/test_controller.py`.
