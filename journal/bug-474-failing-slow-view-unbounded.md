# Bug 474: a slow view that raises is lent time without limit

State: not reached

Found by a model, trying to break the fix of bug 330.

**Cause.** That fix caused it: agents lend every slow view, and trust the gateway to count it, which doesn't time a failed one. Steps went from 62 to 111 ms. A cap on the loan should bound this, 476 and 477.

**Test.** `tests/found/test_slow_view_that_fails.py` has a case that is expected to fail.
