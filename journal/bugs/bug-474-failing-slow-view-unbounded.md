# Bug 474: a slow view that raises is lent time without limit

State: fixed

Found by a model, trying to break the fix of bug 330.

**Cause.** That fix caused it: agents lend every slow view, and trust the gateway to count it, which doesn't time a failed one. Steps went from 62 to 111 ms.

**Fix.** A gateway also counts the ranks' reports in which the queries' loan has grown. At the fourth it holds slow views back, until the loan is nearly repaid.
That doesn't depend on how a view ended, or on which gateway sent it, so it fixes [476](bug-476-nested-slow-view-unbounded.md) and [477](bug-477-abandoned-slow-view-unbounded.md) too.

With everything on one core, a view of 0.3 s in a loop ran 5 times in 40 s, whether it raised, was on a nested mesh (from one thread or twelve), or lost its client. Another client's stock queries waited 0.04 s at most.

With three nodes of uneven speed and three gateways, two or three views ran. Stock queries waited 0.08 s at most, and a cheap view of the simulation's own was served again after 110 to 170 s.

**Not chosen.** A cap in the ranks would turn the rest into a debt, which stops stock queries too. That is bug 330 again.

**Cost.** Four or five such views run before the rest wait, where three do if they are timed. A view that nodes or rounds finished in several periods counted once for each, which was [bug 506](bug-506-one-slow-call-holds-all-views.md).

**Tests.** `tests/agent/test_slow_views.py`, and `test_slow_views_that_a_gateway_never_times_are_held_to_the_budget` in `tests/grant/test_grant.py`. Both failed before.
