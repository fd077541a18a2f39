# Bug 353: a script's trap told its solver and ended, and the launcher told it again

State: fixed

Found by a model, trying to break the fix of bug 332. With `trap 'kill $!' TERM; solver & wait $!`, Ctrl-C gave the solver two SIGTERMs a second apart. The second cut its save short, and the status was 0.

**Cause.** The script's `wait` ends with the signal. Its solver then looked just like one behind `trap exit TERM`, which nobody has told.

**Fix.** The launcher looks instead of guessing. Before a script is told, the handlers in its background are stopped, so that a signal from the trap stays pending in `/proc`. Each goes on as soon as it has one, or after a second.
Once asked to end, `run` also adopts orphans, and so can read the status of a solver that its script didn't wait for.

**Rejected.** Telling both at once, as a scheduler does, doubles the signal behind every trap that passes it on. Never telling a script's orphans leaves `trap exit TERM` hanging. Searching the script for `kill` is another guess.

**Cost.** A background solver that the trap stops in another way, as with a file, stands still for a second. A trap that takes over a second to send its signal, and doesn't wait afterwards, still causes two.

**Tests.** Seven cases in `tests/found/test_signals_that_others_pass_on.py` failed before, and pass now.
