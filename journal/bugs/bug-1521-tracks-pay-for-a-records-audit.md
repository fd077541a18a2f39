# Bug 1521: tracks were stopped for the waits of a record on another mesh

State: fixed

A model saw the last check's drifting solver lose all three tracks, and another reproduced that in one run of two. The fix of [bug 757](bug-757-orders-are-thinned.md) caused it. Release cdf9a99a thinned all orders together.

**How.** The tracks took 0.3 to 0.5% of the step. A record of a sum on changing triangles made the uneven ranks meet for its audit, which took 15 to 28% until the record was thinned. Half of that was charged to the tracks, which were stopped for good.

**Cause.** The sensor measures what all orders take, and `Laps` divides it. The audit came before the first lap, so its wait was divided in the ratio of the orders' other work.

**Fix.** The audit is a lap of the oldest alarm that needs it, or else of the records. They now bear 98% or more of such a period.

**Cost.** Two readings of the clock for each audit. In 70 s after the fix, one period still charged the tracks 7%, which was not traced. It used a quarter of their credit.

**Test.** `test_a_track_is_not_stopped_for_the_audits_that_another_order_needs`, in `tests/simulator/test_changing_cells.py`. Both cases failed before.
