# Bug 271: under `livesteer run`, a bash script's trap on EXIT was taken for a handler, or hid one

State: fixed

Found by a model, testing the fix of bug 227. With `solver & wait` and only a trap on EXIT, a warning ended the job, and Ctrl-C cleaned up before the solver had saved. With a foreground solver and
traps on both EXIT and TERM, the second never ran. Two leads had the same root, and both repeated: after Ctrl-C a script's next stage started, and behind a trap on TERM a script's `sleep` was killed, which ended it under `set -e`.

**Cause.** With a trap on EXIT, bash catches every fatal signal. From outside, that looks the same with or without a trap of the signal's own. And a script that was passed over just ran on.

**Fix.** One rule: a script that isn't told at once is stopped, until what it started has ended, and is told then, innermost first. That is right whether it has no trap, one on EXIT or both,
and no next stage can start. A stopped script can't pass its solver's status on, so the launcher reads that from the zombie.

Two cases can't wait, since the script's trap may be what stops the solver: a background solver, and a warning. There, and only if bash has a trap on EXIT, the script's text is searched for a `trap` that names the signal.
A `sleep` beside a background command is left to end by itself.

**Rejected.** Preferring the solver always would pass over the usual job script, whose trap touches a file while MPICH or PETSc handles the signal for its own ends. A default trap through `BASH_ENV` would
run our code in every bash that the solver starts, and not in `sh`.

**Limits.** Beside a trap on EXIT, a trap that is set in a sourced file isn't seen, so a solver that handles the signal gets it instead; after SIGTERM the trap still runs, last.
A script isn't stopped if it is a rank of the user's own `mpiexec`, which would kill the others when it died. Further exceptions were tried, and became bugs 349 and 394.

**Tests.** `tests/found/test_scripts_that_clean_up_or_use_ampersand.py`. The three that were expected to fail pass, and six new cases failed before.

**Cost.** In `solver; cp results home`, Ctrl-C now never starts the copy. It didn't in release 8e7a9b2 either. A long `sleep` delays a trap, as it does in bash itself.
