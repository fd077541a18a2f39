# Bug 785: a second restore named none of the commands that it dropped

State: fixed

Found by a model, testing release cdf9a99a. It dropped commands 2 to 4.

**Cause.** Only the marks of the log being replaced were read, and that log had never run.

**Fix.** Every log's cluster.json is kept. What each had acked, by its marks or its seed, is compared with the new log. If the folder lacks a gateway's marks, `init` says that it can't tell.

**Test.** `test_any_series_of_restores_names_the_commands_that_each_drops`, in `tests/launch/test_moving.py`. `tests/launch/test_interruptions.py` kills a restore before each file operation.

**Cost.** None.
