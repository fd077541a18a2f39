# Bug 406: an old command that first ran after the upgrade failed at another line in its replay

State: fixed

Suspected by a model that read the code behind bug 379, and shown by the one that fixed it. The fix of bug 307 had left it.

**Cause.** A command of an earlier format got its large arrays read-only only if it had failed before. One that first ran under this release could write to them,
change the solver's state, and raise. Its replay then stopped at the write.

**Fix.** They are read-only at its first run too, as in the release that accepted it.

**Test.** `test_an_old_command_that_first_runs_after_the_upgrade_fails_alike_in_the_replay`, in `tests/upgrades/test_format_2.py`, which failed before.

**Cost.** Such a command fails if its handler writes to the array, as it would have without the upgrade. Sent again, it applies.
