# Bug 24: a replay decided closing's commands otherwise than the run did

State: fixed

Found by a model, testing commands, and by another testing solvers. One solver gave the time only to `publish`. The other had advanced
between its last boundary and `close()`.

**Cause.** Closing runs after `publish`, and a replay ran the same commands in `apply`, with no time, and before any later work.

**Fix.** A replay takes the time from the saved outcome, runs the actions that were due by it, and then closing's commands. Closing checks a
timed schedule as `apply` would. If the solver was found to have moved on, the outcome says `late`, and the replay leaves the command to
`close()`. See [closing-is-recorded](../closing-is-recorded.md).

**Test.** `test_a_replay_decides_what_closing_applied_as_closing_did`, in `tests/races/test_resumes.py`, and
`test_a_replay_leaves_to_closing_what_closing_applied_to_a_solver_that_had_moved_on`, in `tests/rank/log/test_endings.py`. It failed before
the fix and passes with it, and so does the finder's script on real processes.

A solver that moves on unnoticed, or resumes after doing so, can't be replayed rightly. The manual asks for a boundary straight before
`close()`.
