# Bug 1312: a frozen station vouches that a gateway never ran

State: open

Found by a model, testing the waiver in the fix of [bug 1306](bug-1306-replace-goes-on-from-a-log-left-behind.md), which reopens that bug in this case. Release cdf9a99a has it too.

**How.** A lone gateway's successor ran in a copy of the folder while one station was frozen. Then its host died, with the other station. `replace` exited with 0 without `--gone`, and the next gateway opened a log with 3 of 6 applied commands. While an agent survives, that gateway says that the log was rolled back, and refuses commands.

**Cause.** A station counts time in which it could not call, and `check_successors_log` ignores stations that don't answer.

**Left to try.** Ask the agents too, or delete the waiver. Without it, correcting a mistyped host needs `--gone`. It was found too late to try either.

**Test.** The last case of `test_a_station_can_vouch_that_a_wrong_successor_never_ran`, in `tests/launch/test_replacing.py`, is expected to fail.
