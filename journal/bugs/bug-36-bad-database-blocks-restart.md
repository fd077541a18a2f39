# Bug 36: one bad etcd database kept the whole log from restarting

State: fixed

A model that tested the operator's tools found it. Member 0's database was cut short. It won the tie, its etcd crashed, and it won again, without
end. It printed only the bottom of a Go stack.

A disk was ranked before anybody had tried to start etcd on it.

Now [that is tried first](../log-reading-disks.md), on a copy. A member whose copy won't start says that it is damaged, with the lines before the stack,
and counts as empty while most disks are sound. It joins the others, and keeps the damaged folder.

`test_the_first_members_damaged_disk_is_kept_and_never_copied` in `tests/log/test_member_disks.py` has a short database and a missing one.
Both timed out on the last release, and pass now.
