# Bug 506: one call of a slow view has everybody's own views refused

State: fixed

Found by a model, testing the fix of [bug 474](bug-474-failing-slow-view-unbounded.md). On four nodes that took 0.3 to 1.2 s of shared cores each, one call had another user's cheap view refused for over two minutes.
So were stock queries of a derived field of points. Two nodes are enough on a nested mesh. Before that fix, and in the release 8e7a9b2, all were served at once.

**Cause.** That fix counts the reports in which the loan has grown, and each node and round of one call can have its own.

**Fix.** Those reports count for no more views than may have been slow. A gateway judges each try by what its answers took, in all rounds, or by how long it was out if it raised or lacks an answer.
On four nodes, flat or nested, cheap views are now served after one call. On one core, a view of 0.3 s in a loop still ran 5 times before it was held back, whether it raised or was on a nested mesh.

**Wrong version.** The first took every try that lacked an answer for a slow one. But cheap views lose their frames while they wait behind a slow one, so three pollers brought the hold back. Now the next try decides.

**Cost.** Each gateway counts only its own views again, as after bug 330's fix. Several gateways were not tried on real processes.

**Tests.** The first in `tests/agent/test_slow_views.py`, and the last in `tests/grant/test_grant.py`, which failed before.
