# Bug 1852: A branch stood before its time, and gave the previous interval's map

State: fixed

A model found it with a clock that adds up steps of 0.1 s, and with one in seconds since 1970. A study then compared 43 m with 278 m.

**Cause.** There were three rules for a clock that falls just short. A branch allowed a billionth of the time, a track a billionth of its interval, and a schedule a billionth of the time up to a thousandth of the step.

**Fix.** All three use the schedule's rule, `beats.slack_of`. It needs the step's length, which only the ranks have, so a track's account and a checkpoint now carry their slack. Whatever lacks it asks only whether the end may have been reached.

**Options.** A slack that is capped by the interval needs no stored field. With seconds since 1970, steps of 0.01 s and hourly maps, it would take each map 170 steps early.

**Test.** `tests/past/test_branch_ends.py` has a schedule, a map and a branch meet at one step under both clocks. It failed before.

**Cost.** A map by time can be due one step sooner than under format 6. Stored maps keep their steps.
