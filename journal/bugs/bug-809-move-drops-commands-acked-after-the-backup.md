# Bug 809: the runbook's move drops commands acked after the backup

State: open

Found by a model, testing the fixes of bugs 804 to 808. A client went on sending during the move. `init` names the commands that are lost. Release cdf9a99a has it too. Stop all clients before the backup.

**Cause.** Gateways ack between the backup and their end.

**Test.** Only the finder's scripts.
