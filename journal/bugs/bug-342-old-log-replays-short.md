# Bug 342: a log of 8e7a9b2 that lacked a command's step replayed to another state, with only a warning

State: fixed

Found by a model, testing upgrades. That release's Slurm script ended the gateway before the solver, so such logs are likely to exist.

**Cause.** A replay's `close()` raised only if it had passed the step after which the command was logged, and formats 1 and 2 don't record that.

**Fix.** With no such step it raises once it has applied all the others, since the command may have applied anywhere from there on.

**Cost.** An old log whose last commands never applied now needs `skip` for them. Nothing in it tells the two apart.

**Test.** `test_a_replay_that_lacks_an_applied_command_fails` in `tests/upgrades/test_format_2.py`, which its finder saw fail.
