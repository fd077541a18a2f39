# Bug 2804: while ranks rested, a shared core's quick calls were counted twice

State: fixed

A model found it in the simulator, tracing why a flood on a slow node added 3.9% at a status of 4.4. Each rest read 1.76 ms, though it had no work. That was just the ballot's time on the three other ranks of the core.

**Cause.** A rank added its quick calls to its core's total only as it next voted. The last rank to vote found the others' time in that step, and the first found it in the next. Each step takes the greatest of any rank's.

**Fix.** A quick call is added as it ends.

**Test.** `test_a_flood_of_queries_holds_no_ack[1]`, in `tests/simulator/test_slow_node.py`, failed without it once [slow quick calls](bug-2800-slow-quick-calls-are-free.md) were charged.

**Cost.** One store for each quick call.
