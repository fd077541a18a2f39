# Bug 373: a nameless command applied twice across a clean restart

State: fixed

Found by a model, testing the fix of [bug 110](bug-110-nameless-http-command-applies-twice.md): 49 of 1,422 commands in 34 restarts by SIGTERM, and none by SIGKILL.

**Cause.** Closing drops the connections, and their handlers are cancelled a moment later. One that finished in between counted its answer as sent, though it was thrown away.

**Fix.** A request stays unanswered if its connection is closing when the answer is ready. That costs nothing.

**Tests.** `test_an_answer_that_is_ready_just_as_its_connection_is_dropped_counts_as_none` in `tests/front/test_plain_clients.py`, which failed before, and the finder's
`tests/found/test_nameless_commands_at_a_clean_restart.py`.
