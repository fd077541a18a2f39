# Bug 412: a background solver behind `timeout`, or a slow trap, got SIGTERM twice

State: partly fixed

Found by a model, trying to break the launcher's fixes. Release 8e7a9b2 told only the script, and saved.

**Cause.** As in [bug 390](bug-390-background-taken-for-foreground.md), such a command looks like a foreground one. `timeout` has its own group, so it isn't held.

**Fix.** Under a trap, the launcher tells `timeout` itself, which passes the signal on and ignores the trap's.

**What is left.** A trap that takes over a second to signal a background pipeline. A longer hold would delay every foreground solver's save by as much.

**Test.** `tests/found/test_scripts_that_feed_or_time_their_solver.py`, which its finder saw fail. Its slow trap is expected to fail.
