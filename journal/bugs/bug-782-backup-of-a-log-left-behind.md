# Bug 782: `backup` saved the log that a moved gateway had left behind

State: fixed

Found by a model, testing release cdf9a99a. It exited with 0, and held one of six acked commands.

**Cause.** The first folder's log and marks were equally old, and no gateway was asked.

**Fix.** It first asks the gateways how far the log goes. If none answers, the marks, which now name their gateway's host, show whether it has moved since. The file is then written, and the command fails. So does one made from a minority of stopped members' disks, unless the folder has every gateway's marks.

**Test.** `test_the_log_that_a_moved_gateway_left_behind_is_not_backed_up_as_the_runs`, in `tests/launch/test_moving.py`. The members' case has none.

**Cost.** A silent gateway delays a backup by 3 s. Between a move and the new gateway's first record, a whole backup is called doubtful, and a branch is refused.
