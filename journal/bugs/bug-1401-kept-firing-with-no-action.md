# Bug 1401: a kept firing with no action showed its old value with no problem

State: fixed

A model found it on real processes. It is the rest of [bug 1205](bug-1205-kept-firing-looks-like-this-runs.md), and the release has no `keep`.

**How.** An alarm said 5.0 at step 29, in a run whose pond was always 0.

**Cause.** The listing looked for the action's index among the kept firings, and such an alarm has none.

**Fix.** It looks for the firing's own.

**Test.** `test_a_kept_firing_with_no_action_says_so_too`, in `tests/past/test_skipped_firings.py`.

**Cost.** None.
