# Bug 1618: a subscription ended at a rank's death, though the run was restarted

State: fixed

A model killed a rank under `--restarts`. `livesteer watch` exited with 1, just after saying that it would wait.

**Cause.** The client opens a subscription again after any pushed failure. That fails if the dead run's kept step is older than the last update, and the client went on only for a run that was alive or already resuming. The existing test had seen an older step than the kept one.

**Fix.** It also goes on for a dead run.

**Test.** `test_a_subscription_waits_for_a_dead_run_to_be_resumed` in `tests/races/test_after_a_death.py`.

**Cost.** A loop over a subscription waits for as long as a dead run's gateway is there.
