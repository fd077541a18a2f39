# Bug 1034: a greedy user lengthens others' waits

State: open

[The scheduler's own trials](../fair-scheduler.md#on-real-processes) showed it. Modest users were all served, but their p99 rose up to 4.1 times, as from 3.8 to 13.7 ms in a tuned run.

**Cause.** We take it that their queries wait for the gateway's and the agents' one core each, behind what the greedy user has in flight. That was not profiled. A tuned run's budget lets one user have thousands of windows a second.

**Tried.** A busy user's window already shrinks, to a 64th, while others ask. That took the p99 from 80 ms to 14. One query of theirs is always in flight, and it can't be interrupted, so what is left is the time of one query.
Only a quicker query, or views that can be interrupted, would shorten that. The manual now says that others are served, and may wait longer.

**Test.** `test_anothers_expensive_queries_lengthen_no_wait`, in `tests/overload/test_admission.py`, is expected to fail.
