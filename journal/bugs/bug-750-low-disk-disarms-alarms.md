# Bug 750: with under 256 MiB free, alarms didn't act and nothing could be read

State: fixed

A model found it, testing release cdf9a99a.

**How.** An alarm at 5 m let the pond reach 37.5 m.

**Cause.** Alarms tested only stored values, and every use of the store first wrote the waiting turns.

**Fix.** A refused write no longer fails the work after it. Alarms read the unwritten turns too. Once those fill 128 MiB, the oldest make way if an alarm is armed, and become a gap.

**Test.** `test_on_a_nearly_full_disk_an_alarm_acts_and_the_past_can_be_read`, in `tests/past/test_owed.py`.

**Cost.** One of several gateways still refuses a read if it has no room for what the others hold.
