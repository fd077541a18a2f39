# Bug 1803: a lost array, a lost host or gateways' own disks ruled out a take-over

State: fixed

A model found all three in release 0.3.0, where a take-over is the only way to skip a command. It asked for the array of the command that it was to skip, for `--gone`, which it lacked, and for gateways that it also wanted ended.

**Cause.** It used the backup's and the move's checks, but had none of the restore's ways past them.

**Fix.** It [has `--from`, `--gone` and `--accept-loss`](../a-take-over-is-a-restore.md). No branch needs the arrays of what it skips. A backup also reads each `--data` that the gateways' marks name.

**Test.** The tests of an array, a silent host, a backup and a seed, in `tests/launch/test_taking_over.py`.

**Cost.** A branch whose host is gone must then be moved, so its clients connect anew.
