# Bug 248: a reaction's uncaught error left its command with no outcome

State: fixed

Found by a model, testing the fix of bug 61. The client was told that the command applies on a resume.

**Cause.** Receipts wait for `publish` to give the model time, and the error was raised before it.

**Fix.** They are written before the error is raised.

**Test.** `test_a_command_whose_reaction_ends_the_run_is_failed`, in `tests/rank/collectives/test_agreement.py`.

**Cost.** If `apply` was given no time, that batch's outcomes have none.
