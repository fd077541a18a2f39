# Bug 1491: a frozen log member kept a restored log from opening

State: fixed

Found by a model, following the runbook for the loss of most of the log's hosts. They were frozen and silent, and shared the folder. `init --resume --from --gone` exited with 0, and the new hosts' members said that they were already running. Release cdf9a99a has it too.

**Cause.** A restored log's member has a disk of its own, but took the same lock as the earlier log's.

**Fix.** The lock is named after the log, as the disk is.

**Test.** `test_a_frozen_log_member_keeps_out_its_own_double_but_not_a_restored_logs`, in `tests/launch/test_moving.py`.

**Cost.** None.
