# Bug 761: a resume that skips an alarm's cause repeats its action

State: fixed

A model found it, testing the fix of [bug 749](bug-749-alarms-in-a-branch.md). The same code is in release cdf9a99a.

**How.** A resume skipped the only inflow. The pond stayed at 0, yet the alarm had fired at 2.1 m, and its action applied. Skipping the firing too is the cure.

**Cause.** Only a branch adds skips of its own. A replay with `skip` must equal the resume, and has no gateway to test an alarm anew.

**Fix.** A resume or a replay is refused until each such firing is in `skip` or `keep`. Skipped ones become history together with the first skip, so that a death between the two can't part them.
The first fix had a resume skip them by itself, and [caused five bugs](../firings-and-skips.md). A replay's refusal at first reached `livesteer branch --skip` too, which checks its checkpoint by a replay.

**Test.** `test_a_resume_that_skips_a_cause_does_not_repeat_the_action` and the next, in `tests/past/test_what_ifs.py`.

**Cost.** The library can't tell which commands are causes, so an unrelated skip is refused too.
