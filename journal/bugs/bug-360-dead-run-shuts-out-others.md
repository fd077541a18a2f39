# Bug 360: one client's commands filled a dead run's allowance, and shut out the others

State: fixed

Found by a model, in the fault trials. In `resumes-lone --seed 519918`, 163 acked commands were waiting when a rank died, and no other was logged for 60 s.

**Cause.** The limit from [bug 294](bug-294-dead-run-acks-unpriced.md) went to whoever came first, and nothing frees it while the run is dead. So a script's loop could keep out the one command that somebody wanted in before the resume.

**Fix.** Clients with no command open have a second allowance of the same size, so each can log one. It is counted by cost, since over HTTP every command may come on a new connection.

**Test.** `test_a_loop_that_fills_a_dead_runs_allowance_leaves_others_a_command_each`, in `tests/races/test_expensive_commands.py`. It failed before. The trial is unchanged.

**Cost.** A resumed run may have 10 s of income to pay off, where it had 5.
