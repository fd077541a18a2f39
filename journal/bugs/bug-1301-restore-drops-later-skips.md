# Bug 1301: a restore dropped later skips in silence

State: fixed

Found by a model, following a lead from bug 1126. After a backup, a resume skipped a command. A restore of that backup exited with 0 and named no lost command, though the command was in force again. Release cdf9a99a has it too.

**Cause.** `init` compared only the numbers of commands.

**Fix.** It compares the logs' records. If it can't take the rest of the old log along, it [refuses](../restores-lose-nothing-unasked.md), and names the skips if it can read them.

**Test.** `test_a_later_skip_is_not_dropped_unasked`, in `tests/launch/test_moving_under_load.py`.

**Cost.** Such a restore needs `--accept-loss`.
