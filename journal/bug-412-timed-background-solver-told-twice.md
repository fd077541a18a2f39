# Bug 412: a background solver behind `timeout`, or a slow trap, got SIGTERM twice

State: partly fixed

Found by a model, trying to break the launcher's fixes. Release 8e7a9b2 told only the script, and saved.

**Cause.** As in [bug 390](bug-390-background-taken-for-foreground.md), such a command looks like a foreground one. `timeout` has its own group, so it isn't held.

**First fix.** The launcher told `timeout` itself, which ignores a second signal. That left a trap which takes over a second to signal a pipeline, and a longer hold would delay every foreground solver's save.

**Fix.** When the hold ends, the script is paused until the command has ended, so a late signal finds nobody. [launch-turns](launch-turns.md) has the design and its cost. The first fix is gone.

**What is left.** A plain background solver is left to its trap. If that takes over a second to tell it, and ends without waiting, the launcher tells it again. It looks just like one whose trap tidied up and left,
which must be told. Holding it for as long as the trap runs would hang a trap that touches a file and waits. End the trap with `wait`.

**Tests.** `tests/found/test_scripts_that_feed_or_time_their_solver.py`, which its finder saw fail, and `test_a_slow_trap_comes_after_the_save` in `tests/found/test_scripts_and_solvers_take_turns.py`. There the slow trap that doesn't wait is expected to fail.
