# Bug 1419: while a resume catches up, `alarms()` lists an alarm whose `forget` was confirmed

State: fixed

A model saw it on real processes, under load. The release was not tried.

**How.** The client's `forget` had been confirmed before a crash. Until the resume came to it again, `alarms()` listed the alarm, while `orders()` waited.

**Cause.** The list is of the alarms in force at the resumed run's step. Its request doesn't carry what the client has seen.

**Fix.** A Python client's request carries what it has seen, and the list leaves out an alarm whose `forget` is among that. Other readers get the alarms of the resumed run's step.

**Tried, and undone.** Waiting for the resume to reach those commands, as `orders()` does. A test that reads a fired alarm during a resume then got `Unavailable`, and a forecaster would too.

**Test.** The last in `tests/past/test_last_faults.py` failed before. It no longer accepts a refusal.

**Cost.** None.
