# Bug 145: `--supervise` gave up after the folder was unreadable for a moment

State: fixed

Found by a model, testing the operator's tools.

**Cause.** Any failure to read `cluster.json` was a `UsageError`, which a supervisor takes as final.

**Fix.** After a role's first start, an error that comes from the file system is never final. That covers a gateway's certificate too. Retrying after
every `UsageError` was rejected: some say that another process has taken this one's place.

**Test.** `test_a_supervisor_outlasts_a_folder_that_is_away_for_a_moment`, in `tests/system/test_ending.py`.

**Cost.** If the folder is gone for good, the supervisor says so every 5 s.
