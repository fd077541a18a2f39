# Bug 391: `run` hung when a script with a trap ran its solver through an inner script

State: fixed

Found by a model, trying to break the launcher's fixes. The fix of bug 271 had caused it.

**Cause.** The inner script stayed paused until all that had been told were gone, and the outer one was waiting for it.

**Fix.** A paused script doesn't wait for its own ancestors.

**Test.** `test_a_trap_runs_after_an_inner_script` in `tests/found/test_scripts_under_the_launcher.py`, which its finder saw fail.
