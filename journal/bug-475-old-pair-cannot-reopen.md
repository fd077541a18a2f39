# Bug 475: two log members that wrote about 128 MB without the third can't reopen the log

State: not reached

Found by a model, trying to break the log's new rules for two voters.

**Cause.** The pair's note is written once, and after two rotations of etcd's journal it looks older than the disk. The finder's script takes four minutes.

**Test.** There is none yet.
