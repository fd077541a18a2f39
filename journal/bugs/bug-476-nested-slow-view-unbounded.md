# Bug 476: on a nested mesh, a slow view is lent time without limit

State: fixed

Found by a model, trying to break the fix of bug 330.

**Cause.** That fix caused it, as with bug 474. Only a view's first round is timed, and here the work is in later ones. Steps went from 63 to 120 ms.

**Fix.** That of [bug 474](bug-474-failing-slow-view-unbounded.md). The view's price is still that of its first round, so it is held back only once it has run a few times.

**Test.** `tests/agent/test_slow_views.py`, which failed before.
