# Bug 1060: a resume skipped a firing that its checkpoint already had

State: fixed

A model found it, testing the fix of [bug 749](bug-749-alarms-in-a-branch.md), which had caused it.

**How.** The history said `skipped`, the state had the action, and a replay differed.

**Cause.** Skips were compared with the checkpoint only up to its index, and a firing that ran ahead is beyond that.

**Fix.** The log is sent the checkpoint's list of such firings, and `_check_firings` refuses the resume.

**Test.** `test_a_checkpoint_must_agree_with_the_log_about_an_action_that_ran_ahead`, in `tests/past/test_what_ifs.py`.

**Cost.** None.
