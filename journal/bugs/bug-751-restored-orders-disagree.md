# Bug 751: after a restore, the gateway's orders were not the run's

State: fixed

Models found its five forms, testing release cdf9a99a.

**How.** With a backup older than the checkpoint: a forgotten alarm was listed as armed; a later record, and a later firing, were unknown once the ranks had gone; a later alarm logged up to 12 firings; and a series showed 55 values that a skip had undone.

**Cause.** The gateway went by the log, which lacks those commands and attempts. It added what live ranks told it, but ended nothing and stored nothing.

**Fix.** For all that the log lacks, the ranks' list decides, and the store keeps that list. It also says where each attempt began. A first try read that from the checkpoint in the log's fork, and failed, since rank 0 sends no orders there.

**Test.** `test_after_a_restore_the_checkpoint_says_which_orders_are_in_force` and the two after it, in `tests/past/test_keeping.py`.

**Cost.** Checkpoints of format 4 don't say where attempts began, so that is still guessed for them.
