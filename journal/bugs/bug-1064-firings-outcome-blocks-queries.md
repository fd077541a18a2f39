# Bug 1064: asking for a firing's outcome blocked that client's queries

State: fixed

A model found it, testing the fix of [bug 749](bug-749-alarms-in-a-branch.md), which had caused it.

**How.** After `run.outcome(alarm.index)` in a branch, queries timed out until the parent's last command had been repeated.

**Cause.** A client waits for replies to show every index that it has seen applied, and this one's turn had not come.

**Fix.** The answer says that the firing ran ahead, and the client waits for its step instead.

**Test.** `test_a_client_that_has_heard_of_an_action_which_ran_ahead_is_still_answered`, in `tests/past/test_what_ifs.py`.

**Cost.** None.
