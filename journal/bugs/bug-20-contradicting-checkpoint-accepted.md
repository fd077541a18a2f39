# Bug 20: a checkpoint that contradicted the log was accepted, and confirmed commands moved

State: fixed

Found by a model, checking a record of clients' requests, and by another testing commands. There were two ways in.

**Cause.** The log could not tell closing's commands from others of that step, and moved any. And a checkpoint was compared only in the
4,096 outcomes that it lists.

**Fix.** Outcomes say whether closing gave them, and only those may move. The log notes the first entry that each attempt moved or revised,
and a checkpoint names its attempt, so one that is older than such a change to an entry that it no longer lists is refused. Outcomes saved
by earlier releases have no mark, and may move as before.

**Test.** `test_only_what_closing_applied_may_move`, in `tests/races/test_resumes.py`, and
`test_a_checkpoint_is_refused_for_a_move_that_is_older_than_what_it_lists`, in `tests/log/test_forks.py`. It failed before the fix and
passes with it, and so does the finder's script on real processes.
