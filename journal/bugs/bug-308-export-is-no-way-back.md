# Bug 308: the changelog's way back to 8e7a9b2 didn't work

State: fixed

Found by a model, testing upgrades. It said to export the log first, but that release also refuses the new fields of `cluster.json`.

**Cause.** The advice was wrong, and had never been run. An export can't restore a log on etcd either.

**Fix.** The advice is now to copy the run's folder. Moving the fields to another file was weighed: `home` must travel with every copy of `cluster.json`, which is how a copy knows that it is one.

**Test.** `test_a_copy_of_the_runs_folder_is_enough_to_go_back`, in `tests/upgrades/test_format_2.py`, replaces the finder's test of the old advice. No code changed.

**Could code do more?** No. That release can't read format 3's records, which the fixes to resumes need, and it can't be changed. The fault was the advice, and the test runs the new advice.
