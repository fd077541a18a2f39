# Bug 3001: a calm run was found late after shared memory was emptied

State: fixed

A model found it as a tester. It emptied a node's shared memory under a light run with steps of 0.8 s, as systemd's RemoveIPC does, and sent one command. That applied 10 to 15 steps later, so `wait()` timed out. Before [calm periods](../calm-periods.md), it took one step.

**Cause.** A rank looks for its agent's new folder when the accounts are settled, which a calm run does every 16 steps. An agent can ask for a settling, but it did so on the new board, which the rank had not yet opened.

**Fix.** Once a second in a calm period, a rank looks whether its mailbox has been removed, and if so votes for a settling.

**What was not chosen.** Moving to the new files at that look would save two steps. But the look comes in the middle of counting a ballot, whose words are in the old files.

**Test.** `rank/boundary/test_calm_periods.py` failed before. It also shows that a period isn't cut short without cause.

**Cost.** One `fstat` a second for each rank of a calm run. It was not timed.
