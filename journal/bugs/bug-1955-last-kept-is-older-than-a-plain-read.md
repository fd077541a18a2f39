# Bug 1955: `last_kept` gave an older track than a plain read

State: fixed

A model saw it once, on a run that was killed while paused.

**Cause.** With `last_kept` a gateway went straight to its stored copy, though the nodes still had the snapshots of the paused step.

**Fix.** It first asks the nodes of a dead run for whole snapshots of its last step. The same question gives [a closed branch its maps](bug-1560-closed-branch-lacks-its-last-step.md).

**Test.** `test_last_kept_gives_the_paused_step_of_a_run_that_was_killed_there`.

**Cost.** One more question to the nodes for such a read.
