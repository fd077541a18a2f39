# Bug 1062: the history kept an action that a resume had left out

State: fixed

A model found it, testing the fix of [bug 749](bug-749-alarms-in-a-branch.md), which had caused it.

**How.** A resume skipped the alarm. Its firing stayed `applied`, though the state lacked it.

**Cause.** A firing whose alarm wasn't armed was dropped with no receipt.

**Fix.** Such a firing is now [skipped with its alarm](bug-761-resume-repeats-a-firing-with-no-cause.md). One that finds no alarm for any other reason is reported as `rejected`.

**Test.** `test_an_action_that_ran_ahead_is_not_called_applied_once_its_alarm_is_skipped`, in `tests/past/test_what_ifs.py`. No test reaches the second part.

**Cost.** None.
