# Bug 745: series and alarms didn't name the last steps that they lacked

State: partly fixed

A model found it, testing release cdf9a99a.

**How.** With an agent down at the end, an alarm had `steps_missed=0` though some 190 steps were untested. Records by time, rare ones and live ones listed no gap. A fired alarm's series listed a false one.

**Cause.** A gap was inferred from the row after it.

**Fix.** [One function](../owed-steps.md) says what is owed after the last row.

**Test.** The first two in `tests/past/test_owed.py`, and `tests/past/test_days.py`.

**Cost.** After a fault, a solver that publishes at uneven steps may be told of a last gap in which no step was due. So may a record by time that format 4 stored.

**Why that stays.** Take two runs of format 4 with the same rows and the same last step. In one, the model time then stood nearly still. In the other, a step fell due while an agent was down. Format 4 kept neither the last time nor who was heard, so their stores are equal, and only the second has a gap. No reader can be right for both, and naming a gap is the safe error. The last test of `tests/past/test_owed.py` is expected to fail for it.
