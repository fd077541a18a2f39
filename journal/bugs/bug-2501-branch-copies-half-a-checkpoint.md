# Bug 2501: a branch could start from a checkpoint that was half pruned

State: fixed for a prune, and open for files that are removed from the newest checkpoint

A model removed half of a listed checkpoint's files, and made a branch. It started from the other half, with no error. Two tries at a race with a real prune never hit it.

**Cause.** A checkpoint was passed over only if copying it raised, and nothing notes its files when it is listed.

**Fix.** A solver prunes a checkpoint only once it has a later one. Only a removal changes a folder's time and no file's. So after the copy, the branch passes over a checkpoint whose folders have changed since all of its files did, and since a later listed checkpoint was written. That catches a prune that is under way and one that has died.

| Weighed, and not built | Why not |
|---|---|
| A count of the files, taken at `saved` | It rejects every checkpoint of a solver that keeps two generations in one folder and removes the older after `saved`. A rank would also list a shared folder |
| The folder's time of change, by itself | It has that fault too, and doesn't survive a copy |
| Listing the folder again after the copy | It misses a prune that has died or stalled |

**What is left.** A file that is removed from the newest checkpoint looks just like that solver's tidying. A person who deletes a stray file from an older one makes the branch start earlier, which costs only time.

**Test.** The `prune` case in `tests/launch/test_pruned_checkpoints.py` failed before. The case of the newest checkpoint is expected to fail.

**Cost.** A branch reads the times of the checkpoint's files once more.
