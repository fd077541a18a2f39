# Bug 809: the runbook's move drops commands acked after the backup

State: fixed

Found by a model, testing the fixes of bugs 804 to 808. A client went on sending during the move. `init` names the commands that are lost. Release cdf9a99a has it too.

**Cause.** Gateways ack between the backup and their end.

**Fix.** `init` reads the old log, and takes along the commands that the backup lacks, if none of them has applied. See [the decision](../moves-and-tending.md).
It reads that log from the folder, a disk that the marks name, or the log's running members. A backup names its folder, so a new folder finds them too.
If the log or a large array is out of reach, `init` [refuses](../restores-lose-nothing-unasked.md) until the operator accepts the loss. At first it only named the commands.

**Test.** `tests/launch/test_moving_under_load.py`, and a case in `tests/launch/test_interruptions.py`.

**Cost.** Such a restore copies the old log once, and takes some seconds more if its hosts are silent. One that loses anything needs `--accept-loss`.
