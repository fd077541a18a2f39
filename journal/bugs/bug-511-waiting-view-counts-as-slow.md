# Bug 511: polling a cheap view during one slow call has all own views refused

State: fixed

Found by a model, testing the fix of [bug 474](bug-474-failing-slow-view-unbounded.md), though it is older. On two nodes, one call took 1.5 and 3 s of shared cores while another user polled a cheap view.
That view was then refused for the rest of the trial. It was served if the polling began after the call, and in the release 8e7a9b2.

**Cause.** By reading, `_watch_for_loan` counts a view that has only waited behind the slow one as slow too, each time that it is tried again. That came with the fix of bug 330.

**Fix.** A try that ends untimed before its deadline counts only by the rule of [bug 506](bug-506-one-slow-call-holds-all-views.md). A view that times out while it waits still counts: that is [bug 517](bug-517-timed-out-view-counts-as-slow.md).

**Test.** The second in `tests/agent/test_slow_views.py`.

**Closed by [the fair scheduler](../fair-scheduler.md).** Nothing is held for everybody any more. A view is charged what its agents say that it took, to its own user.
