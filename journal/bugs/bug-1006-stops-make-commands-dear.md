# Bug 1006: ranks that were stopped in turn made cheap commands dear

State: fixed

A model found it, testing the fix of [bug 940](bug-940-stock-writes-overrun-uneven-ranks.md), which caused it. Two even ranks with no `agree` were stopped in turn, for 2 s each. Of one `add` a second, 24 of 74 were refused.

**Cause.** Each rank waited for the other in turn, which looks like a lead that is lost in a meeting. Each period's loss was capped, but they added up.

**Fix.** A rank forgets the waits of a period that has taken twice its usual time, and half a second or eight steps more. So they don't lengthen ballots either. That also cured an older fault, by which one stop of 10 s made queries fail for a minute.

**Cost.** If ranks take turns at rare steps that are as long as that, what their meetings lose then is not charged. A group of slow handlers [escapes too](bug-1432-handlers-in-turn-taken-for-a-stop.md).

**Test.** `test_ranks_that_are_stopped_in_turn_make_no_command_expensive_and_no_ballot_long` in `tests/simulator/test_meetings.py`.
