# Bug 26: two first starts both called themselves attempt 1

State: fixed

Found by a model, reading the project's own records, and shown by another testing commands. They started from two copies of the run's folder
with no gateway up, and one command applied in both.

**Cause.** The mark of a first start is a file in the folder, and each copy has its own.

**Fix.** `cluster.json` names the inode of the folder that it was written in. Only that folder may start attempt 1 unasked. A copy asks the
log, which numbers from 2, and which refuses it while another job runs.

**Test.** `test_a_first_start_from_a_copy_of_the_folder_is_numbered_by_the_log`, in `tests/rank/log/test_endings.py`. It failed before the
fix and passes with it, and so does the finder's script on real processes.

**Not done.** Letting a copy register as attempt 1 leaves the original free to take that number while the gateway is down. Letting only a
job on the run's first node start unasked would burden shared file systems, which never had the bug.

**Cost.** A first start from a copy needs a gateway, and is attempt 2. Two jobs that can't talk can't be told apart in any other way. A
folder made by an earlier release has no inode in it, and a copy that happens to get the same number passes for the original.
