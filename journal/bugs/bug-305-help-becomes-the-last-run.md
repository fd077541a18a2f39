# Bug 305: `livesteer run -- model.py --help` became the folder's last run

State: fixed

Found by a model, testing the fix of bug 147. `--resume` and `--export` then took its empty log.

**Cause.** Any new start that exited with 0 was kept, lest a short run end before its gateway had heard of a step.

**Fix.** Such a start is kept only if a rank attached, as its file in shared memory shows, and the gateway can't say that the ranks have no step.

**Test.** The first of `tests/cli/test_run_folder.py` failed before, and passes now.

**Cost.** None.
