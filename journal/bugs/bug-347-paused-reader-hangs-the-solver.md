# Bug 347: a script that was paused while it read a named pipe hung its solver

State: fixed

Found by a model, trying to break the fix of bug 271, which caused it.

**Cause.** That fix left a script running if it read its solver's output, but knew only pipes with no name. The exception was itself [bug 349](bug-349-script-goes-on-after-a-failed-save.md).

**Fix.** The exception is gone. The script is paused, and the launcher reads those pipes in its place.

**Cost.** What the solver prints while it saves goes to the run's output, and not through the script's loop.

**Test.** `test_a_solver_saves_while_its_script_reads_its_output` in `tests/found/test_scripts_behind_timeout_or_a_fifo.py`, which its finder saw fail.
