# Bug 329: a skipped command's old step could hide from a resume the commands that its checkpoint lacked

State: fixed

A model suspected it after a false alarm in the fault trials, and another showed it in a test of the log.

**Cause.** A skipped command keeps its old step, so saved steps need not be sorted. A resume stopped reading outcomes at a page whose last step was late enough, even if that one was skipped. Closing's commands behind it were
then not moved. The ranks don't assume any order: they count a skipped command as soon as it is next.

**Fix.** A skipped command never ends the search.

**The false alarm.** The trials' checker bisected the same steps. It now places a skipped command between its neighbours, and leaves every other step, and any sorted list, as it is. On the record that
`resumes-stormy --seed 770103` had left, the old checker gave 39 violations in 34,245 replies, and the new one none in 34,284. Two fresh runs of that seed, one with each checker, gave none.

**Test.** `test_a_skipped_commands_later_step_does_not_hide_what_closing_applied_behind_it`, in `tests/log/test_resume.py`, with pages of two. It failed before, and passes. `tests/faults/test_counting.py` covers the checker.
