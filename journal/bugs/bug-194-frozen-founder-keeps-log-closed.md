# Bug 194: three healthy voters kept the log closed for good

State: fixed

A model that tested the operator's tools found it. The founder's supervisor froze while the others joined, and was then restarted.

Only the founder's process knew that the log was closed, and only it would open it.

Every voter now reads that from the log, and opens it once there are [enough voters](bug-16-five-members-ack-on-two-disks.md).

The tester's `test_the_log_opens_though_its_founder_was_frozen_and_started_again`, in `tests/log/test_operating_own_etcd.py`, was an expected failure, and passes now.
