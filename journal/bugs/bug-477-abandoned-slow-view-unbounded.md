# Bug 477: a slow call of a cheap view is lent time without limit if its client disconnects

State: fixed

Found by a model, trying to break the fix of bug 330.

**Cause.** That fix caused it, as with bug 474. By reading, such a call is never timed. Steps went from 62 to over 104 ms.

**Fix.** That of [bug 474](bug-474-failing-slow-view-unbounded.md). On one core, such calls of 0.3 s ran 113 times in 40 s before, and 5 times after.

**Test.** The last in `tests/agent/test_slow_views.py`, which failed before. Its first version passed without the fix: it sent each call while the last was still running, and we take it that the gateway counted those as overdue.
