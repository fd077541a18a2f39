# Bug 506: one call of a slow view has everybody's own views refused

State: not reached

Found by a model, testing the fix of [bug 474](bug-474-failing-slow-view-unbounded.md). On four nodes that took 0.3 to 1.2 s of shared cores each, one call had another user's cheap view refused for over two minutes.
So were stock queries of a derived field of points. Two nodes are enough on a nested mesh. Before that fix, and in the release 8e7a9b2, all were served at once.

**Cause.** That fix counts the reports in which the loan has grown, and each node and round of one call can have its own.

**Test.** The first in `tests/found/test_one_slow_call_holds_others_views.py` is expected to fail.
