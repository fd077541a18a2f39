# Bug 440: `livesteer_get` gave the old value after `publish` had repeated a closing's command

State: fixed

Found by a model, testing compiled solvers. A replay ended at 901, and the run at 1000.

**Cause.** The shim keeps parameters' numbers until a command has run, and assumed that only `apply` and `close` run any. Since [bug 223](bug-223-closing-overtakes-the-solver.md), `publish` can.

**Fix.** `publish` tells the shim whether any did. It does so by a number, which a program that was linked earlier ignores, whereas it would take "true" for an error.

**Test.** `test_a_replay_reads_what_a_closing_gave_to_late_parameters`, in `tests/embed/test_changing_objects.py`, which was expected to fail.
