# Bug 809: the runbook's move drops commands acked after the backup

State: partly fixed

Found by a model, testing the fixes of bugs 804 to 808. A client went on sending during the move. `init` names the commands that are lost. Release cdf9a99a has it too.

**Cause.** Gateways ack between the backup and their end.

**Fix.** `init` reads the old log, and takes along the commands that the backup lacks, if none of them has applied. See [the decision](../moves-and-tending.md).
It must be able to read that log: from the folder, a disk that the marks name, or the log's running members. Otherwise it names the commands, as in [bug 802](bug-802-one-disk-and-live-backups.md). It stops before a command whose large array is on no disk that it can read. A new folder knows of no old log, and says so.

**Test.** `tests/launch/test_moving_under_load.py`, whose last is expected to fail, and a case in `tests/launch/test_interruptions.py`.

**Cost.** Such a restore copies the old log once, and takes some seconds more if its hosts are silent.
