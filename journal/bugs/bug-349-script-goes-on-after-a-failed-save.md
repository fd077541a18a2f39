# Bug 349: some scripts went on after their solver had failed to save, and the status was 0

State: fixed

Found by a model, trying to break the fix of bug 271, with `result=$(solver)`, and with `exec > >(tee log)` on two ranks.

**Cause.** A script that seemed to read its commands' output wasn't paused.

**Fix.** It is now, as [bug 347](bug-347-paused-reader-hangs-the-solver.md) describes.

**Test.** `tests/found/test_scripts_that_carry_on_after_ctrl_c.py`. Its finder saw two cases fail.
