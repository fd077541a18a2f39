# Bug 793: a restore into a new folder brought back a budget that had been overruled

State: fixed

Found by a model, testing release cdf9a99a. The run went from 5% back to a client's 50%.

**Cause.** Only cluster.json said which budget stands. `--store-size` was forgotten in the same way.

**Fix.** A backup carries those settings and `--allow-pause`.

**Test.** `test_a_restore_into_a_new_folder_keeps_the_budget_that_overruled_a_clients`, in `tests/launch/test_moving.py`.

**Cost.** Earlier releases' backups lack them, so give the options again.
