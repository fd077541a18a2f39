# Bug 263: a member that had heard of its own removal had its sound disk called damaged

State: fixed

A model saw it once, after freezing a member for over 60 s. etcd ended with "panic: removed all voters" on the copy of its folder, so the disk counted as
unreadable. Removing a member whose etcd still ran showed it twice in two tries. If the other disks were then lost, the log stayed closed.

etcd [doesn't restart a log from a removed member](https://github.com/etcd-io/etcd/issues/13848). So in the copy that is read, and only there, the member's
own removal becomes an empty entry, with the same term and index. Cutting the log off before that entry would leave the database ahead of it.

`test_a_member_that_has_heard_of_its_own_removal_can_restart_the_log` in `tests/log/test_member_disks.py` timed out before.

By reading, a disk is still called damaged if etcd took a snapshot or began a new write-ahead file between that entry and its exit. It is kept, as any such disk is.
