# Bug 16: five members acked on two disks

State: fixed

Two models found it, one testing the operator's tools and one checking a record of clients' requests. Three of five members stopped during a
restart. The other two acked commands, and when their disks were lost the log came back without them.

The log opened at two voters, and a member left while two others remained, whatever the number of members. Raft commits on most *voters*.

Both now need 4 voters of 5, or 6 of 7. A majority of the members is not enough, since three voters still commit on two disks.

A count alone would leave a race: two members each see five voters, and both leave. So each removal first swaps its id into one key,
and whoever finds that removal unfinished finishes it. Opening the log compares the same key. Any voter may now open it, not only the founder.

`tests/log/test_member_disks.py` lets five members in one by one, and failed on the last release. Another test there offers a stale count.

Cost: after all five have stopped, commands wait for the fourth to join. And while one member that had left stayed away, another could not rejoin, which was [bug 243](bug-243-four-voters-cannot-rejoin.md).
