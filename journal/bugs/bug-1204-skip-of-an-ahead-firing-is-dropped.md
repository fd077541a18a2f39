# Bug 1204: the skip of a firing that had run ahead was saved too late

State: fixed

A model found it on real processes. The fix of [bug 749](bug-749-alarms-in-a-branch.md) caused it, and release cdf9a99a doesn't have it.

**How.** A resume skipped such a firing, passed its step, and died before its entry's turn. Its newest checkpoint was then refused. From an older one, the action ran again, beside one that its absence had caused.

**Cause.** Skips are saved in the order of entries, and that action runs outside it.

**Fix.** Such a skip is saved as its attempt begins.

**Test.** `test_the_skip_of_an_action_that_ran_ahead_stands_though_its_attempt_dies_before_the_entry`, in `tests/past/test_what_ifs.py`.

**Cost.** It stands even if that start fails.
