# Bug 1093: the history called a skipped schedule's action `applied`

State: fixed

Found by a model, testing this release's first fixes. After 16,384 later actions, a resume skipped an old schedule. The state lacked its action, and the history still had it.

**Cause.** A skip marks an action only if the log's state in memory still has it. Older ones are read from the records, as they were saved.

**Fix.** Those that are read from the records are held against the skips too. That also mends the histories of existing logs.

**Test.** `test_a_skip_reaches_an_action_that_the_state_has_dropped`, in `tests/log/test_forks.py`.

**Cost.** None.
