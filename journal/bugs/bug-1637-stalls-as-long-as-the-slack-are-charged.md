# Bug 1637: stalls that are as long as the slack are charged to steering

State: open

The model that [made the sensor true among stalls](../stalls-at-scale.md#what-is-left) found it in the simulator. Where the last node is only 40 ms late and other nodes stall for up to 40 ms in steering's work, the status reads 5.8% for a true 2.7%, and the run rests. It is a regression.

**Cause.** Stalls in quick calls used to be [free](bug-2800-slow-quick-calls-are-free.md). Now they are charged, and the sensor can't tell them from a burst of real work that halos have passed to the last node.

**Why the change stays.** Before it, 1,000 simulated nodes read 1.5% for a true 4.1%, which breaks the fourth promise unseen. This error costs only service. It may explain the rests [on 240 machines](../quarter-after-the-speed-work.md#what-stands-in-the-way). Clipping every call before the vote has not been built.

**Test.** `simulator/test_stalls.py::test_the_status_is_true_where_stalls_are_as_long_as_the_slack` is expected to fail.
