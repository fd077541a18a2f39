# Bug 2501: a branch can start from a checkpoint that is half pruned

State: open

A model removed half of a listed checkpoint's files, and made a branch. It started from the other half, with no error. Two tries at a race with a real prune never hit it.

**Cause.** A checkpoint is passed over only if copying it raises, and nothing notes its files when it is listed.

**What was weighed.** No fix has been built. A count of the files, taken at `saved`, would show a prune. But it would also reject every checkpoint of a solver that keeps two generations in one folder and removes the older after `saved`. The folder's time of change has that fault too, and doesn't survive a copy. Listing the folder again after the copy would catch a prune that is under way, and not one that has died.

**Test.** A case of `tests/launch/test_pruned_checkpoints.py` is expected to fail.
