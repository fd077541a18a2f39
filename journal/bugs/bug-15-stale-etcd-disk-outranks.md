# Bug 15: a stale etcd disk outranked newer ones

State: fixed

A model that tested the operator's tools found it. Two restarts were cut short after member 0 had founded the cluster. Its disk was away for
the next job, and back for the one after. It was "the furthest", and 2 of 5 commands were left.

Disks were ranked by Raft's term. A founder raises that on its own disk alone, so a later founder can choose a lower one.

Disks are now ranked by how many records they hold. Record N + 1 is offered only once N is committed, so two copies can differ only in their last.
The term settles that tie, but counts only for a folder in which the log was open, and the log opens only after most members have synced the term.

I first meant to distrust the founder's copy until others had joined. With five members, one joiner can share the raised term and
the log still be closed, so it is closedness that matters.

`test_a_stale_disk_does_not_win_by_its_term` in `tests/log/test_member_disks.py` found 2 of 5 commands on the last release, and finds 5 now.
