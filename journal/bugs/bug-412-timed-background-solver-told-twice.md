# Bug 412: a background solver behind `timeout`, or a slow trap, got SIGTERM twice

State: fixed. Scripts now go outside `livesteer run`: see [the rule](../launch-signals.md). The rest of this page is about the earlier design.

Found by a model, trying to break the launcher's fixes. Release 8e7a9b2 told only the script, and saved.

**Cause.** As in [bug 390](bug-390-background-taken-for-foreground.md), such a command looks like a foreground one. `timeout` has its own group, so it isn't held.

**Fix.** Under a trap, the launcher tells `timeout` itself, which passes the signal on and ignores the trap's.

**What is left.** A trap that takes over a second to signal a background pipeline. A longer hold would delay every foreground solver's save by as much.
A plain background solver is told twice as well, if its trap takes over a second to tell it and ends without `wait`. It looks just like one whose trap tidied up and left, which must be told.
And `timeout` itself signals its child and then its group. With no Livesteer, the two came apart in 4 of 80 tries. Under a trap, that also holds for a `timeout` in the foreground that has an input of its own, since the launcher tells it. That also starts the clock of its `-k`.
Two tests keep their solver out of `timeout`'s group, so as not to meet its double signal, which no test shows.

**Tried, and undone.** When the hold ended, the script was paused until the pipeline had ended, as one of the launcher's [turns](../launch-turns.md).
The trap's `kill` then failed, and under `set -e` nothing was copied home: [bug 456](bug-456-delayed-trap-finds-no-solver.md).

**Test.** `tests/found/test_scripts_that_feed_or_time_their_solver.py`, which its finder saw fail. Its slow trap is expected to fail. So are two cases in `tests/found/test_scripts_and_solvers_take_turns.py`.
