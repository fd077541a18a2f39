# Bug 1065: a start that failed saved its skips for good

State: fixed

A model found it, testing the fix of [bug 749](bug-749-alarms-in-a-branch.md), which had caused it.

**How.** A start with `skip=[3]` died before its first step. The next, with no skip, left command 3 out.

**Cause.** Any saved outcome was taken to show how far the ranks had come, even that of a firing which had run ahead.

**Fix.** Those don't count.

**Test.** `test_a_start_that_fails_saves_no_skip_though_its_checkpoint_has_an_action_that_ran_ahead`, in `tests/past/test_what_ifs.py`.

**Cost.** None.
