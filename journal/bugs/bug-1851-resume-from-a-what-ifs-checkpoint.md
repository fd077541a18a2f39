# Bug 1851: A run resumed from its what-if's checkpoint

State: fixed

A model found it with a solver that has one restart file. The parent's history had writes of 1 and 10, and its field was 1,011.

**Cause.** An addition runs out of turn, so the what-if's checkpoint had the parent's index and hash. Only a branch looked at a checkpoint's lineage, and it took any other for its parent's.

**Fix.** A checkpoint must be the run's own or an ancestor's. Each branch begins an epoch, and a log lists the epochs that it has been through, so logs of format 6 can tell too. A grandparent's checkpoint must also be from before the step that each later branch changed. That was not checked either.

**Test.** `tests/log/test_others_checkpoints.py` tries every pair of five related runs at three steps. It failed before.

**Cost.** A run can no longer go on from its look back's checkpoint, though that would have been harmless.
