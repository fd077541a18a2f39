# Bug 1419: while a resume catches up, `alarms()` lists an alarm whose `forget` was confirmed

State: fixed

A model saw it on real processes, under load. The release was not tried.

**How.** The client's `forget` had been confirmed before a crash. Until the resume came to it again, `alarms()` listed the alarm, while `orders()` waited.

**Cause.** The list is of the alarms in force at the resumed run's step. Its request doesn't carry what the client has seen.

**Tried, and undone.** In both ways the request carried what its client had seen.

| Way | What it did |
|---|---|
| Wait for the resume to reach those commands, as `orders()` does | A test that reads a fired alarm during a resume got `Unavailable`, as a forecaster would |
| Leave out an alarm whose `forget` the client has seen | A model that tested it saw it hide live alarms: one set again under the same name, and one whose `forget` the resume skipped |

**Fix.** The request carries what its client has seen. `Book.in_force` chooses among a name's orders by that index, and heeds skips. See [what a result covers](../what-a-result-covers.md).

**Test.** The last two in `tests/past/test_last_faults.py`. One has both alarms that the undone fix hid.
