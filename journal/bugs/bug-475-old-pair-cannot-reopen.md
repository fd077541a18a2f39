# Bug 475: two log members that wrote about 128 MB without the third can't reopen the log

State: fixed

Found by a model, trying to break the log's new rules for two voters.

**Cause.** The pair's note is written once, and after two rotations of etcd's journal it looks older than the disk. The finder's script takes four minutes.

**Fix.** The note is written again every 2 s while entries are applied, and when the member ends or loses its quorum. It is now synced and renamed into place, so that a crash leaves a whole one.

**Cost.** With only two members, each syncs one small file every 2 s while commands come.

**Test.** `test_a_pair_reopens_the_log_after_its_journals_have_moved_on`, in `tests/log/test_member_pairs.py`, failed without the fix.
