# Bug 805: a whole log in a shared folder was called doubtful after a move

State: fixed

Found by a model, testing the fixes of bugs 780 to 803, which caused it. `backup` and `branch` failed, even after the new gateway had run there.

**Cause.** A mark named the new host only with the next record.

**Fix.** A gateway writes its marks as it starts.

A gateway that has never started can't be told from one that runs in a copy. Nor can one that an earlier release replaced. The message says to start it once. [Bug 811](bug-811-correcting-a-move-is-refused.md) has the proof that no rule can tell the first two apart.

**Tried and undone.** `init` wrote the marks for the gateway if it ran on that gateway's host. But the host says nothing about the folder. A model, testing that fix, copied the folder after `init` and had three commands acked in the copy. In the first folder, `backup` gave 0 without them, and a second move lost them.

**Test.** `test_init_on_the_gateways_host_does_not_vouch_for_a_folder_that_is_then_copied` and `test_a_second_move_needs_to_know_that_the_last_gateway_used_this_folder`, in `tests/launch/test_moving.py`.

**Cost.** That one start. After a Slurm job that ends before its gateway starts, the next on other hosts needs `GONE`. The refusal stays, since the alternative is a stale backup that exits with 0.

**Final fix.** [The log has one home](../one-home.md). The refusal stays, and has one cure that it names: `livesteer adopt`. Nobody has to start a gateway or set `GONE`. The two tests are now `test_a_job_that_ends_before_its_gateway_has_started_costs_one_adopt` and the last in that file, and both pass.
