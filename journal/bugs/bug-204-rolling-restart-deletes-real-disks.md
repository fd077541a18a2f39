# Bug 204: restarting the members one by one with the right `--data` deleted all three real disks

State: fixed

A model that tested the operator's tools found it. The members were started once without `--data`, and founded an empty log. Put right one at a
time, each joined that log and deleted its real disk.

A joining member deleted its disk unread, on the belief that any quorum holds all that was ever acked.

[Reading disks](../log-reading-disks.md) had already stopped the deleting, but only set such a folder aside, for the operator to put back. The tester's
test expected more, and rightly. A folder that continues the running log now goes on counting. The member says so, and the next restart of all goes
back to it. Meanwhile the gateways refuse the empty log, by their [marks](../log-marks.md). If the running log takes other records after all, the folder is set aside.

The tester's `test_starting_once_without_data_loses_nothing`, in `tests/log/test_operating_own_etcd.py`, was an expected failure, and passes now.
`tests/log/test_member_disks.py` has both endings.
