# Bug 436: with etcd and `--data`, closing with no gateway left out commands with large arrays

State: fixed

A model noted it while reading, and another reproduced it. The command was `not_applied`, though its array was on a disk that rank 0 could read.

**Cause.** Rank 0 finds arrays beside the log that a [mark](../log-marks.md) names. With etcd there is no such file, and it looked only inside the run's folder.

**Fix.** With etcd, each gateway's mark also names its data folder.

**Test.** `tests/rank/log/test_closings.py`. Its `etcd` case failed before.
