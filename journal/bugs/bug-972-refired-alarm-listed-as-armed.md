# Bug 972: after a restore, an alarm that had fired anew is listed as armed

State: fixed

A model found it, testing the fix of bug 761, in four runs of four.

**How it showed.** A resume skips a command, so a later firing is tested anew. A backup is taken, and then the alarm fires and acts. After restoring that backup and resuming from a later checkpoint, `alarms()` calls it armed, and it never acts.

**Cause.** By reading, `Alarms.firing` asks the ranks only if the log has no firing, and not if all that it has are being tested anew.

**Fix.** It asks the ranks whenever the log has no standing firing, for forgotten alarms too. In the simulator, the old code also logged a second firing.

**Test.** `test_an_alarm_that_has_fired_anew_since_the_backup_is_listed_as_fired`, in `tests/past/test_skipped_firings.py`.

**Cost.** None.
