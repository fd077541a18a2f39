# Bug 807: a move or a backup still took a stale log for the run's

State: fixed

Found by a model, testing the fixes of bugs 780 to 803. Release cdf9a99a has it too. A second `init --resume` went on with a log that the last gateway had left behind. A backup did so if the marks were an earlier release's, or if the gateway itself said that its log had gone back.

**Cause.** Only `backup` read the marks' host, old marks have none, and a gateway's refusal counted as silence.

**Fix.** `init` refuses such a move without `--gone`, and gives old marks their host as it moves. A gateway's refusal fails the backup.

**Test.** `test_a_second_move_needs_to_know_that_the_last_gateway_used_this_folder` and `test_a_backup_fails_if_the_gateway_says_that_its_log_has_gone_back`, in `tests/launch/test_moving.py`.

**Cost.** Two moves with no start between need `--gone`.
