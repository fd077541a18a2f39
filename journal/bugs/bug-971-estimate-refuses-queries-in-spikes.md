# Bug 971: estimating a frame's cost made 0.3% of the queries be refused in spikes

State: fixed

`test_spikes_at_long_steps_seldom_share_a_boundary_where_that_would_save_little` found it, and a model bisected it to a6e84c5d.

**Cause.** That commit ended a timed stretch at every estimate, though it needs the time only of a dear fetch. That booked 7 ms of the test's 48 s as copies, for which queries yield.

The test's load is at the very edge. With the fault or without, its spikes take the savings to -1.5 and cut the rate to 0.006, and only the last few waits differ.
With two other seeds, 85 to 99.9% are served without the fault, 96 to 99.7% with it, and 96 to 99.9% at cdf9a99a. Those spikes cost more than the budget, as in [bug 1033](bug-1033-loads-that-cost-more-than-the-budget.md).

**Fix.** A cheap fetch is estimated as before.

**Cost.** None.
