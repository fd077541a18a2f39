# Bug 1061: a checkpoint that lacked a firing was accepted

State: fixed

A model found it, testing the fix of [bug 749](bug-749-alarms-in-a-branch.md), which had caused it.

**How.** A branch was resumed from its parent's checkpoint. The action ran at step 402, and the history said 117.

**Cause.** Only the checkpoint's own actions were compared with the log's.

**Fix.** `_check_firings` also refuses a checkpoint that lacks one which had run by its step.

**Test.** That of [bug 1060](bug-1060-skipped-firing-stays-in-the-state.md).

**Cost.** None.
