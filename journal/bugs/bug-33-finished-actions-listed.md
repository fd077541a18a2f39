# Bug 33: actions that had run, or were cancelled, were listed as waiting

State: fixed

Found by a model, testing commands, and by another checking a record of clients' requests. For good after a start that was given up, and for
a while after any resume.

**Cause.** Each resume overwrote the outcomes of later actions with `scheduled`.

**Fix.** They stand until an attempt ends them otherwise. Only skipping a cancellation opens one again.

**Test.** `test_a_start_that_is_given_up_leaves_finished_actions_as_they_were`, in `tests/log/test_forks.py`, and
`test_a_cancelled_action_stays_cancelled_while_a_resume_catches_up_unless_that_is_skipped`, in `tests/races/test_resumes.py`. It failed
before the fix and passes with it, and so does the finder's script on real processes.
