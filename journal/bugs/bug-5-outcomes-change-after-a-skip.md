# Bug 5: after `skip`, a `rejected` command applied and an `applied` one didn't, and the history said otherwise

State: fixed

Found by a model, testing commands, and by another testing the operator's tools. Saltmarsh's gauge stood where a rejected command had asked
for it.

**Cause.** A resume took only steps from the log, and ran the checks afresh. The log took no second outcome for an entry.

**Fix.** What was refused never runs again. Any other difference goes to the log as a revision, and rank 0 logs a warning. See
[resume-repeats-outcomes](../resume-repeats-outcomes.md).

**Test.** `test_after_a_skip_a_refusal_stands_and_any_other_change_is_in_the_history`, in `tests/races/test_resumes.py`, and the test after
it. It failed before the fix and passes with it, and so does the finder's script on real processes.

**Cost.** While catching up, each batch has one blocking reduction. Logs of earlier releases need care:
see [bug 238](bug-238-old-log-with-a-skip-replays-otherwise.md).
