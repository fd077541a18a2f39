# Bug 1406: an alarm forgot that it had missed steps

State: fixed

A model found it on real processes. Release cdf9a99a has it too.

**How.** The store dropped the steps around a gap, and the gateway restarted. `steps_missed` went from 38 to 0, though the limit had been passed in the gap.

**Cause.** The count was only in memory, and was worked out anew from the rows that were left.

**Fix.** When the count changes, the gateway stores its watch as a note. It goes on from that if the store has dropped any of the alarm's steps. The first version also counted steps that a resume had undone and tested after all. Counting every dropped step as missed was weighed, and would mark every long run after a restart.

**Test.** `test_an_alarm_still_counts_missed_steps_that_the_store_has_dropped`, in `tests/past/test_resumed_readings.py`.

**Cost.** One write in 2 s at most, while steps are being missed. After a resume from between a dropped gap and a later one, the count can include the later one's steps.
