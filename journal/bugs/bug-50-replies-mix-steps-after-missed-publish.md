# Bug 50: after one rank missed a `publish`, every whole reply mixed two steps

State: fixed

Found by a model, testing queries. A rank with no patch skipped one `publish`. There was no error, and for the rest of the run step 194 held 194 and 195.

**Cause.** Frames were matched by a serial that each rank counts for itself. No ballot, agent or gateway compared their steps.

**Fix.** Each layer now compares for itself.
- Every ballot carries the least and the greatest digest of the steps that were published, so all ranks raise `UsageError` at the next one, as the manual promised.
  Comparing serials would have been less strict, but would end a faulty run only when somebody was watching it.
- A batch names its step and index. An agent answers only from ranks whose frames have those, a node is ruled out only by a summary of that step, and stations
  and gateways merge only summaries of one step. That covers the steps before the next ballot.
- Closing has no ballot, so the ranks agree on the last frame's serial.

**Tests.** The first two of `tests/races/test_one_step.py`; the second turns the ballot's check off. The script passes.

**Cost.** Two more words in each reduction, and one more reduction at the close. A solver whose ranks publish at different steps now fails, steered or not.
