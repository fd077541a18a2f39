# Bug 236: a timed action that a skip had put off stayed `applied`

State: fixed

Found by a model, trying to break the fixes of resumes. The skip slowed model time, and the resumed run ended before the action's time.

**Cause.** Since the fix of bug 33 an action's outcome stands until an attempt ends it otherwise, and this one never did.

**Fix.** An attempt that passes the saved step with the action still waiting sends a revision, which opens it again. The revision names that step, so a
copy that comes late can't undo a later outcome.

**Test.** `test_an_action_that_a_skip_has_put_off_is_not_shown_as_applied`, in `tests/rank/log/test_closings.py`. Its finder saw it fail, and it passes now.
