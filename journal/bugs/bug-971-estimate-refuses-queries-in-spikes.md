# Bug 971: estimating a frame's cost made 0.3% of the queries be refused in spikes

State: fixed

`test_spikes_at_long_steps_seldom_share_a_boundary_where_that_would_save_little` found it, and a model bisected it to a6e84c5d.

**Cause.** That commit ended a timed stretch at every estimate, though it needs the time only of a dear fetch. How that led to the refusals was not traced, so the test may pass by a narrow margin.

**Fix.** A cheap fetch is estimated as before.

**Cost.** None.
