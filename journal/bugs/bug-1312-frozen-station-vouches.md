# Bug 1312: a frozen station vouched that a gateway never ran

State: fixed

Found by a model, testing the waiver in the fix of [bug 1306](bug-1306-replace-goes-on-from-a-log-left-behind.md), which reopened that bug in this case. Release cdf9a99a has it too.

**How.** A lone gateway's successor ran in a copy of the folder while one station was frozen. Then its host died, with the other station. `replace` exited with 0 without `--gone`, and the next gateway opened a log with 3 of 6 applied commands.

**Cause.** One station's having heard nothing counted as proof. So did that of a station which had been restarted in an earlier copy of the folder. And only the last successor was asked about, though the one before might have run.

**Fix.** A successor in a copy confirms nothing until it has told one station. `replace` goes on only if [every station](../moves-and-tending.md#who-must-speak) says that the last gateway it knew is the one that wrote this folder's log.

**What is left** is [bug 1497](bug-1497-replaced-station-vouches.md).

**Test.** Those with `vouch` in their names, in `tests/launch/test_replacing.py`.

**Cost.** Correcting a mistyped host needs `--gone` unless all stations are up, and have served the gateway before. While all stations have been silent since its start, a successor in a copy refuses budgets, resumes and closings. At first it [didn't start](bug-1492-successor-waits-for-lost-stations.md).
