# Bug 390: a background solver in a pipe or subshell got SIGTERM from both the launcher and its trap

State: fixed

Found by a model, trying to break the launcher's fixes. Release 8e7a9b2 saved in two of its three forms.

**Cause.** Such a command looks like a foreground one, which the launcher must tell, since a trap waits for it.

**Fix.** No better guess: under a script that is told, every command is held for a second. Signals that reach a stopped process count as one, so the guess no longer matters.

**Cost.** Behind a trap, a solver begins to save a second later.

**Under `set -m`** each job has its own process group, and [can't be held](bug-389-held-group-gets-sighup.md). There the script is paused instead, until the job has ended: see [launch-turns](launch-turns.md).

**Test.** `test_a_background_solver_that_a_trap_tells_is_told_once` in `tests/found/test_scripts_under_the_launcher.py`, which its finder saw fail. Its case with `set -m` failed until the second fix.
