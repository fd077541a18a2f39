# Bug 795: after a killed `livesteer run`, backups were of its empty run

State: fixed

Found by a model, testing release cdf9a99a. `--resume` carried on the real run, whose five commands the backup lacked.

**Cause.** A start that never steps puts the last run's cluster.json back as it ends. A killed one can't.

**Fix.** `backup`, `branch`, `history --export` and `init` put it back first.

**Test.** The last in `tests/launch/test_interruptions.py`.

**Cost.** They wait 5 s for the folder's lock, beside a new local run that has yet to step.
