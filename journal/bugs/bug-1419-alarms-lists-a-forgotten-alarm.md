# Bug 1419: while a resume catches up, `alarms()` lists an alarm whose `forget` was confirmed

State: open

A model saw it on real processes, under load. The release was not tried.

**How.** The client's `forget` had been confirmed before a crash. Until the resume came to it again, `alarms()` listed the alarm, while `orders()` waited.

**Cause.** The list is of the alarms in force at the resumed run's step. Its request doesn't carry what the client has seen.

**Fix.** It was found too late for a change to be tested, so no fix was tried. The request would need `seen`.

**Test.** The last in `tests/past/test_last_faults.py` is a strict expected failure.
