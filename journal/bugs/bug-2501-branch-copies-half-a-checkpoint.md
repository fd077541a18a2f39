# Bug 2501: a branch copies a checkpoint that is half deleted

State: open

A model found it, testing release 0.3.0. It deleted some files of a checkpoint's folder, as a solver does that is pruning it, and then made a branch. The branch copied the rest, with no error, in two runs of two. Two tries at the real race never hit it. Most solvers would fail on the missing files.

**Cause.** `launch/branching.py` passes over a checkpoint only if the copy raises. Nothing notes which files it had when it was listed.

**Fix.** None has been tried.

**Test.** None yet.
