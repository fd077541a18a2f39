# Bug 3002: closing gave a slow disk only a second

State: fixed

A model met it once, in a full run of the tests on a machine with twice as much work as cores. In `test_closing_takes_a_large_array_from_a_frozen_gateways_folder`, the gateway and the agent were frozen, and closing applied none of three acked commands. They were in the log, so they had [bug 30](bug-30-commands-left-at-the-end.md)'s fate.

**Cause.** It was not shown, since 24 more runs passed. In those, rank 0's read of the log took 3 to 23 ms. By reading, a stalled disk can leave the commands in two ways. The read copies the log, and was given up after 1 s. And a gateway acks without its mark if that takes over 0.25 s to write, while closing trusts only what a mark shows.

**Fix.** A SQLite log now gets the 3 s that etcd had, so there is one limit. A longer stall, or a mark that lags, is still a case of bug 30.

**Test.** `rank/log/test_endings.py::test_closing_waits_for_a_disk_that_stalls_for_a_second` failed before.

**Cost.** With no gateway and a disk that hangs, closing takes 2 s longer.
