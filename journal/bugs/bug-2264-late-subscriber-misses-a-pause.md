# Bug 2264: a late subscriber never saw the step of a pause

State: fixed

A model subscribed twice over HTTP with `interval_s=4`, and paused the run. After 14 s at step 47, the second subscriber still had step 24.

**Cause.** Since [bug 1619](bug-1619-late-subscriber-is-early.md) a newcomer passes over the turns in its first interval. A run that stands still brings no further turn.

**Fix.** Subscribers who share their turns get another after one has been passed over, with or without a new step. A timer for the newcomer alone was weighed on paper: it would have stayed out of step with the others for good, and shared nothing.

**Test.** `tests/races/test_late_subscribers.py` failed before.

**Cost.** One more query for such a turn, and the others' next update can come up to an interval later.
