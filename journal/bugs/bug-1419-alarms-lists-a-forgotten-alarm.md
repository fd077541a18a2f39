# Bug 1419: while a resume catches up, `alarms()` lists an alarm whose `forget` was confirmed

State: tried and failed

A model saw it on real processes, under load. The release was not tried.

**How.** The client's `forget` had been confirmed before a crash. Until the resume came to it again, `alarms()` listed the alarm, while `orders()` waited.

**Cause.** The list is of the alarms in force at the resumed run's step. Its request doesn't carry what the client has seen.

**Tried, and undone.** In both ways the request carried what its client had seen.

| Way | What it did |
|---|---|
| Wait for the resume to reach those commands, as `orders()` does | A test that reads a fired alarm during a resume got `Unavailable`, as a forecaster would |
| Leave out an alarm whose `forget` the client has seen | A model that tested it saw it hide live alarms: one set again under the same name, and one whose `forget` the resume skipped |

Listing an alarm too many is the lesser fault. Left to try: choose among a name's orders in `Book.in_force`, and heed skips.

**Test.** The last in `tests/past/test_last_faults.py` is a strict expected failure.
