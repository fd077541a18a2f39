# Bug 755: a branch of a live run had a checkpoint newer than its log

State: fixed

A model found it, testing release cdf9a99a.

**How.** Its history had 12 to 16 acked commands as `lost`.

**Cause.** The checkpoint was read before the log was exported, and copied after.

**Fix.** If the copy differs from what was read, or is in the solver's own format, the log is exported again.

**Test.** `test_a_branchs_log_is_no_older_than_a_checkpoint_that_the_solver_saves_meanwhile`, in `tests/tracks/test_saving.py`.

**Cost.** A second export.
