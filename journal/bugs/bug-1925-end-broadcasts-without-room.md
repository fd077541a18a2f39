# Bug 1925: the run's end gave every rank a large array with no look at the memory limit

State: fixed for the run's end, and open for a resume

A model found it by reading. An array that had waited for lack of memory was broadcast at the last step, where the kernel could kill the job before its last checkpoint.

**Cause.** The end takes its commands from the log itself, and each rank gets its own copy of their arrays.

**Fix.** Before the ranks take those commands, each claims room for the copies, and they vote. The first command that some node has no room for, and all after it, are `not_applied`, and rank 0 says why.

**What stays.** A resume broadcasts in the same way. It can't leave a confirmed command out, so a check there would only end the job by other means. Sharing one copy among a node's ranks would lessen the need, and has not been tried.

**Test.** `test_the_runs_end_takes_a_large_array_only_if_every_rank_has_room` failed before. Its limit is made up, so no kill was seen or avoided.

**Cost.** One reduction at the run's end for each command that has a large array.
