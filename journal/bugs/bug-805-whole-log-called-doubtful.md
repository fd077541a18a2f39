# Bug 805: a whole log in a shared folder was called doubtful after a move

State: partly fixed

Found by a model, testing the fixes of bugs 780 to 803, which caused it. `backup` and `branch` failed, even after the new gateway had run there.

**Cause.** A mark named the new host only with the next record.

**Fix.** A gateway writes its marks as it starts. `init` does so for it, if it runs on that gateway's host, as in the Slurm script.

Otherwise a gateway that has never started can't be told from one that runs in a copy. Nor can one that an earlier release replaced. The message says to start it once.

**Test.** `test_a_job_that_ends_before_its_gateway_has_started_leaves_the_log_in_no_doubt`, in `tests/launch/test_moving.py`.

**Cost.** That one start. The refusal stays, since the alternative is a stale backup that exits with 0. The last test in that file is expected to fail.
