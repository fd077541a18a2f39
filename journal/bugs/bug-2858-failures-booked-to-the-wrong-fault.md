# Bug 2858: a stage booked failures to the fault before the one that caused them

State: fixed

A model found it, tracing why queries seemed to fail for 9 s after most faults at full size.

**Cause.** A fault also hits the queries that are under way, and the benchmark looked back 1 s at most for those. At long steps they had been asked up to 3 s before. With faults 6 s apart, the earlier fault then seemed to last 9 to 10 s.

**Fix.** A request is booked to the last fault that began before it ended or became slow. Each is still counted once, and no limit has changed.

**Test.** `test_a_query_that_was_under_way_at_a_long_step_is_booked_to_the_fault_that_hit_it` in `tests/bench/test_episodes.py` failed before.

**Cost.** None.
