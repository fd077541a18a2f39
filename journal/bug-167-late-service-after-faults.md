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

**Left.** Where upkeep leaves so little, an overload still brings gaps of 5 to 10 s on real processes, once a loan is open.
