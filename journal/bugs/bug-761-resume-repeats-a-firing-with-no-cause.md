# Bug 761: a resume that skips an alarm's cause repeats its action

State: open

A model found it, testing the fix of [bug 749](bug-749-alarms-in-a-branch.md). The same code is in release cdf9a99a.

**How.** A resume skipped the only inflow. The pond stayed at 0, yet the alarm had fired at 2.1 m, and its action applied. Skipping the firing too is the cure.

**Cause.** Only a branch adds skips of its own. A replay with `skip` must equal the resume, and has no gateway to test an alarm anew.

**Fix.** None has been tried. A resume could be refused until each later firing is skipped or expressly kept.

**Test.** `test_a_resume_that_skips_a_cause_does_not_repeat_the_action`, in `tests/past/test_what_ifs.py`, is an expected failure.
