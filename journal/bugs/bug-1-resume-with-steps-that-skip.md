# Bug 1: a resume killed the solver and spoilt the log if step numbers skipped

State: fixed

Found by a model, testing commands, and by another testing the operator's tools. A solver that steers at every tenth step resumed from
before `close()`, and died in `apply`. So did every later resume and replay.

**Cause.** The commands that closing had applied at step S were moved to S + 1, which that solver never has.

**Fix.** A moved step now means the first boundary from there on, and the resumed run logs the real step as a revision. Old moves are read
the same way, so a spoilt log resumes again. See [closing-is-recorded](../closing-is-recorded.md).

**Test.** `test_what_closing_applied_moves_to_the_next_boundary_however_far_that_is`, in `tests/races/test_resumes.py`, and the `spoilt`
cases of `tests/log/test_released.py`, on a log that 8e7a9b2 really spoilt. It failed before the fix and passes with it, and so does the
finder's script on real processes.

At first the history said S + 1 until that boundary was reported: see [bug 249](bug-249-moved-step-is-made-up.md).
