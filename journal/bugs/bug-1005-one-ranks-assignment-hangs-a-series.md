# Bug 1005: one rank's assignment to a parameter could hang a job that followed a series

State: fixed

A model found it, testing the fix of [bug 1001](bug-1001-a-series-makes-ranks-meet.md), which caused it. While a series was level, only some ranks assigned to its parameter. Only those had effects, and with a reaction the job hung.

**Cause.** Ranks that had stopped meeting each decided alone whether to set the parameter again. We had foreseen that, and wrongly let it pass as the solver's fault.

**Fix.** Ranks part only while every series is rising or falling, and then all of them set every parameter at every step. To restore the value with no effects was not chosen, since a solver would keep what it had derived from its own.

**Cost.** While any series is level, uneven ranks meet at every step, as in the release.

**Test.** One rank assigns in `tests/races/test_series_apart.py`.
