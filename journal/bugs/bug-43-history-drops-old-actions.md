# Bug 43: the history dropped old actions

State: fixed

Found by a model, reading the project's own records, and shown by another testing commands. Of 17,000 actions it had 16,384.

**Cause.** It read them from the state in memory, which is bounded.

**Fix.** Older ones are found in the records, which always had them.

**Test.** `test_the_history_has_actions_that_the_state_has_dropped`, in `tests/log/test_forks.py`. It calls a method that came with the fix.
The finder's script failed before and passes now.

**Cost.** A page of history with such an old schedule reads the log from there to its end, since any later attempt may have revised the
action.
