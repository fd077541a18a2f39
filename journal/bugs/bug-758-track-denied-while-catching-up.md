# Bug 758: a logged track was denied while a resume caught up

State: fixed

A model found it, testing release cdf9a99a.

**How.** Anybody but its maker got a final "there is no track".

**Cause.** Only the ranks' present list was asked.

**Fix.** While commands are left to repeat, the answer is `Unavailable`, so the client tries again.

**Test.** `test_a_logged_track_is_not_denied_while_a_resume_catches_up`, in `tests/past/test_keeping.py`.

**Cost.** Meanwhile a mistyped name waits for its timeout.
