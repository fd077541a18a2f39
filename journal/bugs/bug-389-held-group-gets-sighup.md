# Bug 389: a solver behind `timeout` died of SIGHUP when its script ended

State: fixed

Found by a model, trying to break the launcher's fixes. The fix of bug 353 had caused it.

**Cause.** That fix stops a script's background commands for a moment. `timeout` has a process group of its own, and the kernel sends SIGHUP to a group that loses its parent while a member is stopped.

**Fix.** Only commands in the script's own group are held. A `timeout` that is left behind is no longer told along with its solver, which its test then showed to cause two signals now and then.

**Cost.** If a trap tells such a command and doesn't wait, its solver is told again a second later, as in bug 361.

**Test.** `test_a_solver_saves_though_its_script_leaves_at_once` in `tests/found/test_scripts_under_the_launcher.py`, which its finder saw fail.
