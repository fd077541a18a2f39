# Bug 17: a cancelled action ran after a resume

State: fixed

Found by a model, testing commands, and by another testing the operator's tools. Closing applied the cancellation one step before the action
was due, and the run resumed from before `close()`.

**Cause.** Moved commands ran after the actions that were due at their new step.

**Fix.** They now run first, and an action that is saved as cancelled never runs. Moves made by earlier releases keep their order, so their
logs replay as they ran.

**Test.** `test_a_cancellation_that_moves_still_comes_before_its_action`, in `tests/races/test_resumes.py`. It failed before the fix and
passes with it, and so does the finder's script on real processes.
