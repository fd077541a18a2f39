# Bug 476: on a nested mesh, a slow view is lent time without limit

State: not reached

Found by a model, trying to break the fix of bug 330.

**Cause.** That fix caused it, as with bug 474. Only a view's first round is timed, and here the work is in later ones. Steps went from 63 to 120 ms.

**Test.** `tests/found/test_slow_view_that_is_not_counted.py` has a case that is expected to fail.
