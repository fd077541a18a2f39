# Bug 243: with four voters of five members, one that restarted could not rejoin

State: fixed

A model found it, testing the fix of [bug 16](bug-16-five-members-ack-on-two-disks.md), which caused it. One member failed a start, which had removed its
old identity, and stayed away. The next to restart waited for good beside a working quorum, and a second restart lost that quorum.

No voter may leave when there are only four, and etcd allows no second identity at one address. So the returning member could neither leave nor join.

Its old identity now gives up only the address, for that of a socket file which doesn't exist. This *placeholder* still counts as a voter, so each
commit needs three disks throughout. The member joins beside it, and any voter removes the placeholder once there are five.

I first meant to close the log and go down to three voters. That would stop commands for as long as the joiner fails. It is also unsafe, by reading:
a closed folder ranks without its term, so a stale disk with an unacked last record could have won a restart.

`test_with_four_voters_of_five_each_may_restart` in `tests/log/test_member_disks.py` timed out before. `tests/log/test_operating_own_etcd.py`
shows it with the real programs. `test_two_of_five_that_count_at_once_cannot_both_leave` had required the refusal. It now lets the second member in, and still requires four voters.

Cost: each voter of five or more lists the members once more each second. Placeholders are untried on etcd 3.5 and 3.6.

The tester also read that five members with two full disks can't reopen the log after all have stopped. That is so by design, and I did not run it: three voters would ack on two disks.
