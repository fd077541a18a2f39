# Bug 8: a checkpoint of over 64 MiB could not be resumed

State: fixed

Found by a model, testing commands. One command set an array parameter of 72 MB. The resume then blamed the gateway after 60 s.

**Cause.** Rank 0 sent the whole checkpoint to the gateway in one message.

**Fix.** It leaves out parameters' values and schedules' arguments, which the log never read. The errors that a checkpoint brings are also
kept to 512 KiB together, since they share one record, and etcd takes 1.5 MiB.

**Test.** `test_a_checkpoint_that_is_larger_than_any_message_resumes`, in `tests/rank/log/test_endings.py`, and
`test_a_checkpoint_may_bring_thousands_of_long_errors`, in `tests/log/test_forks.py`. It failed before the fix and passes with it, and so
does the finder's script on real processes.
