# Bug 1310: a stopped run's backup is stale in a copy that no gateway used

State: open

Found by a model, testing the fix of [bug 1305](bug-1305-copied-disks-count-as-present.md). The folder was copied for a node in mid-run. Once all roles had ended, `backup` there exited with 0 and had 3 of 8 commands. Release cdf9a99a has it too.

**Cause.** The copy has a whole log and marks that agree with it, and no gateway is left to ask.

**Why no rule can tell, on another machine.** Take two histories. In one the run was killed, and its folder then archived. In the other the folder was copied at that same moment, and the run went on.
The copy has the same bytes in both. So failing in the second would fail every `backup`, `branch` and export from an archived or moved folder.

**Left to try.** The marks name the original log. Where that is in reach, `backup` could compare the two. That would still fail a branch from an archive whose run has since been resumed. It was found too late to try.

**Test.** The last in `tests/launch/test_moving_under_load.py` is expected to fail.
