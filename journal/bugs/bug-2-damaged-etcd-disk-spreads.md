# Bug 2: one damaged etcd disk was copied over the sound ones

State: fixed

Two models found it, one testing commands and one the operator's tools. All three members stopped, and one bit of member 0's database went
bad. At the next start it won the tie, the others copied it and deleted their own, and no sound copy was left.

Disks were ranked by their write-ahead logs alone. Nobody read the records, and old folders were deleted before the new copy had even arrived.

Now [each member reads its own copy whole](../log-reading-disks.md) before it is ranked, before it is made a voter, and from time to time while
it votes. An old folder goes only once the new one is seen to hold its last record. One that can't be read, or holds more, is kept.

I looked for the same mistake elsewhere, and found three more ways in:
- A running leader's damage spread to each member that joined, and a gateway gave up at the first member with a bad record. It now asks the others.
- Damage in the middle of a write-ahead log was taken for a torn end, and the founder then cut the only original there. A bad record now
  counts as torn only if it has a sector of zeros, as in etcd, and only copies are ever changed.
- Members that had all been started without their `--data`, and were put right one by one, each joined the empty log and deleted the real one.

`tests/log/test_member_disks.py` has a test for each. All failed on the last release and pass now.
