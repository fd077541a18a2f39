# Bug 1850: An alarm never acted in a branch that ran ahead of its parent

State: fixed

A model found it with an unchanged branch that looked 800 steps ahead. The limit was passed at step 273, and the alarm said that it had not fired.

**Cause.** An unchanged branch held back all new firings until its end, so that it would equal its parent. It did so for steps that the parent never took, too.

**Fix.** The branch's record names the last step that the parent's log shows it to have taken, and firings are held back only up to there. One that is held back is listed as fired, with no index and a `problem` that says why. A branch that an earlier release made has no such step, and keeps the old rule.

**Options.** The store of records knows the parent's reach better than the log does. But it can hold an abandoned attempt's or a grandparent's steps, and too late a step silences an alarm again. The log can only err early, and the branch then acts on a limit that really was passed. So a look back can differ from a parent that missed a limit after its last command, and has not ended.

**Test.** `tests/past/test_branch_ends.py` has forecasts of one and two generations, and a look back that ends between a limit and its action. They failed before.

**Cost.** None.
