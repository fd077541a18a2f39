# Bug 2241: A branch with large records lost rows, and its alarm fired late

State: fixed

A model found it with records of 20 MB for each rank and step. Only 8 of 32 steps were kept. With 8 MB, 13 of 40 were lost.

**Cause.** A branch [waited for its gateway](../branches-wait.md) at every eighth step, and eight such steps don't fit a rank's outbox.

**Fix.** It also waits once any rank has answered an eighth of its outbox since the last wait.

**Options.** The records' arguments give the size of a window, but not that of a solver's own view. Counting only what the agent has yet to take would move the overflow to the agent and the gateway.

**Test.** `test_a_branch_waits_before_its_records_fill_a_ranks_outbox` failed before.

**Cost.** A branch that has records takes one more small reduction at each step until its end. That was not timed. Other runs take none.
