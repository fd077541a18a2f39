# Bug 390: a background solver in a pipe or subshell got SIGTERM from both the launcher and its trap

State: fixed. Scripts now go outside `livesteer run`: see [the rule](../launch-signals.md). The rest of this page is about the earlier design.

Found by a model, trying to break the launcher's fixes. Release 8e7a9b2 saved in two of its three forms.

**Cause.** Such a command looks like a foreground one, which the launcher must tell, since a trap waits for it.

**Fix.** No better guess: under a script that is told, every command is held for a second. Signals that reach a stopped process count as one, so the guess no longer matters.

**Cost.** Behind a trap, a solver begins to save a second later.

**What is left.** Under `set -m` each job has its own process group, and [can't be held](bug-389-held-group-gets-sighup.md). Nothing that we found shows from outside whether such a job is in the foreground. Never telling it would hang a foreground solver for good.

**Tried, and undone.** Under `set -m`, the script was paused until the job had ended, as one of the launcher's [turns](../launch-turns.md).
The trap then found its solver gone, or never gave the order that the solver awaited: [bug 456](bug-456-delayed-trap-finds-no-solver.md).

**Test.** `test_a_background_solver_that_a_trap_tells_is_told_once` in `tests/found/test_scripts_under_the_launcher.py`, which its finder saw fail. Its case with `set -m` is expected to fail. So is the like case of a slow trap in `tests/found/test_scripts_and_solvers_take_turns.py`.
