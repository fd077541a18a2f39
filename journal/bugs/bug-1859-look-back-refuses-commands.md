# Bug 1859: A look back at a what-if refused commands after its end

State: fixed

A model found it. `Resumed` named a step at which the branch had nothing to repeat.

**Cause.** The gateway went by the step at which an addition's entry had had its turn in the parent. But at its end a branch passes all inherited entries.

**Fix.** That step counts only until the ranks have passed those entries. That also covers the entries that a branch gives up.

**Test.** `tests/past/test_branch_ends.py` failed before.

**Cost.** None.
