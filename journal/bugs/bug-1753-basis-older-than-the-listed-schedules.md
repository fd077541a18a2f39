# Bug 1753: a basis was not tested against schedules and forcings that the log no longer listed

State: fixed

The known issues admitted it. The log keeps the newest 4,096 schedules, and 32 writes of each parameter. A write whose basis was older than a dropped one's action overwrote it.

**Cause.** What was dropped left no trace.

**Fix.** For each user and field the log keeps the newest step at which a dropped one has written, and the box round all of them. An older basis conflicts there. One step for the whole run would have been simpler, but it would refuse an old gather of the bed because somebody had forced the wind.

**Test.** `test_a_basis_is_tested_against_what_the_log_no_longer_lists` in `tests/races/test_several_users.py` failed for both kinds.

**Cost.** One row for each such user and field. A snapshot of an earlier release has no trace of what that release had dropped.
