# Bug 1233: a resume or replay left out a series' reaction, and silently had another state

State: fixed

A model found it, testing the second fix of [bug 711](bug-711-reaction-beyond-per-step.md), which caused it. It took a series with a reaction, and a `set` in a pause or at the last step.

**Cause.** Series share their reaction with a `set` that comes next. Such a step has several batches, so the run had reacted before the `set` came. A replay has one batch, and reacted only after it.

**Fix.** At the last step, the reaction waits until the log is sealed. And once a run has been paused, series share no reaction with a `set`, which a replay knows from the log or its checkpoint.

**A wrong turn.** The reaction first waited in a pause too. Another model then saw a paused step whose parameter was new, and whose field was a step old.

**Cost.** In a run that has been paused, a `set` beside a series waits a step, and the reaction runs twice at that step. That is bug 711's rest.

**Test.** `tests/races/test_series_in_pauses.py`.
