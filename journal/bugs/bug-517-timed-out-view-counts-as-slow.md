# Bug 517: a cheap view that times out behind one slow call has all own views refused

State: fixed

Found by a model, testing the fix of [bug 511](bug-511-waiting-view-counts-as-slow.md). On two nodes, one call took 2.5 and 5 s of shared cores while another user polled a cheap view with a timeout of 1 s.
All of the simulation's own views, and stock queries of derived fields of points, were then refused until the loan was repaid. They were served with a timeout of 10 s, and in the release 8e7a9b2.

**Cause.** By reading, a gateway can't tell a view that timed out while it waited from one that timed out while it ran, and since bug 330's fix it counts both as slow.

**Test.** The last in `tests/agent/test_slow_views.py`.

**Closed by [the fair scheduler](../fair-scheduler.md).** An agent says what a view took even if it was given up, so one that only waited is charged nothing.
