# Bug 238: an earlier release's log in which a skip had let a rejected command apply replayed to another state

State: fixed

Found by a model, trying to break the fixes of resumes. The fix of bug 5 caused it, knowingly: it took the history's word.

**Cause.** Refusals became final, but earlier releases had decided them again after a skip, and had not recorded the result.

**Fix.** The log notes the first skip that an earlier release made. Outcomes that such a release saved for later entries are decided again, as it did. A
resume then revises the history to what really happened, after which they are final.

**Test.** `test_an_earlier_releases_log_with_a_skip_replays_as_it_ran`, in `tests/rank/log/test_closings.py`. Its finder saw it fail, and it passes now.
