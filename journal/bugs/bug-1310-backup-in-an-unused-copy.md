# Bug 1310: a stopped run's backup is stale in a copy that no gateway used

State: fixed

Found by a model, testing the fix of [bug 1305](bug-1305-copied-disks-count-as-present.md). The folder was copied for a node in mid-run. Once all roles had ended, `backup` there exited with 0 and had 3 of 8 commands. Release cdf9a99a has it too.

**Cause.** The copy has a whole log and marks that agree with it, and no gateway is left to ask.

**Fix.** The marks name the folder that was copied. If the run has gone on there, `backup` fails.
No backup from such a copy counts as whole. So a restore [reads the original](bug-1496-restore-overlooks-a-copys-original.md), and needs `--accept-loss` if that is out of reach, or the marks name only a `--data`. Giving the copy's own `runs` as `--data` is the operator's word that it is what is wanted. `branch` and exports read any copy as an archive.

**Why no rule can mend the rest.** Take two histories. In one the run was killed, and its folder then archived. In the other the folder was copied at that same moment, and the run went on.
On a machine that can't read the original, the copy has the same bytes in both. So `backup` exits with 0 in the second, or fails in the first.

**Tried and undone.** `backup` failed in every unused copy. That refused a folder that had been put back, and a whole archive. Two older tests and the finder's control showed it.
Then the backup took the records of an original whose log was level, and counted as whole. It failed if those were damaged, and lacked 40 of 81 rows in silence if they had been purged.

A model, testing the fix, lost 5 of 9 commands in two cases that it had left out: a folder of `livesteer run`, and any `--data`, which had counted as the word. Both now follow the rule. So does an export, which had counted as whole.
The same tester lost 48 of 81 rows where a running etcd vouched for a copy's records. Those no longer count as read.

**Cost.** A folder that was moved to another file system, and not used since, gives a backup that needs the word.

**Final fix.** [The log has one home](../one-home.md). `backup` now fails in the first history too, and names `livesteer adopt`, which is the person's word that parts the two. A folder that was put back at its own path needs none.

**Test.** The last six in `tests/launch/test_moving_under_load.py`, of which the very last failed before.
