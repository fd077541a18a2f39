# Bug 1076: an alarm that was tested anew lost its action

State: fixed

A model found it, testing the fix of [bug 761](bug-761-resume-repeats-a-firing-with-no-cause.md), which had brought it from branches to resumes.

**How.** A resume skipped an unrelated command. The gateway was down while the ranks passed the alarm's limit and then its logged `forget`, so the inflow was never shut.

**Cause.** Only alarms in force were tested, and a late firing was rejected.

**Fix.** Such an alarm is tested after that `forget` too, and its firing outlives it.

**Test.** `test_an_alarm_that_is_tested_anew_acts_though_no_gateway_is_up_until_after_its_logged_forget`, in `tests/past/test_what_ifs.py`.

**Cost.** The action is late, as after any outage.
