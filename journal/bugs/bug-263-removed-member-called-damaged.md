# Bug 263: a member that had heard of its own removal had its sound disk called damaged

State: fixed

A model saw it once, after freezing a member for over 60 s. etcd ended with "panic: removed all voters" on the copy of its folder, so the disk counted as
unreadable. Removing a member whose etcd still ran showed it twice in two tries. If the other disks were then lost, the log stayed closed.

etcd [doesn't restart a log from a removed member](https://github.com/etcd-io/etcd/issues/13848). So in the copy that is read, and only there, the member
gets a new id, which etcd adds to the list. [The first fix blanked the removal instead](../jobs-and-sites.md#etcd-36), and by reading that fails on etcd 3.6.

`test_a_member_that_has_heard_of_its_own_removal_can_restart_the_log` in `tests/log/test_member_disks.py` timed out before.
