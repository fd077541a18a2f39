# Bug 379: a scatter that 8e7a9b2 had scheduled ran by the new rule for edges, and replayed by the old

State: fixed

Found by a model, testing the library inside solvers.

**Cause.** Objects were told that a command was an old one only when it was repeated, and not when it first ran or was retried.

**Fix.** `Applier.run`, which all three go through, tells them. A command keeps the rules of the format that it was logged in.

**Test.** `test_the_replay_ends_as_the_run_did`, in `tests/upgrades/test_format_2.py`. Its finder saw it fail, and it passes now.
