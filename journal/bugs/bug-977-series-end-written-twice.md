# Bug 977: a series' end was written twice, and no generated program reached one copy

State: fixed

CI found it. The fix of [bug 1260](bug-1260-series-end-value-not-held.md) caused it.

**How.** The test of generated programs demands that they reach every function of the plans. It failed on `Plans.end_if_over`.

**Cause.** That method repeated the lines with which `Plans.move` ends a series, for the BMI runner alone. It was committed before the test had been run to its end.

**Fix.** `move` and the runner call the same method. The test is as it was.

**Test.** `test_runs_resumes_and_replays_agree_with_the_history_and_reach_the_rare_branches`, in `tests/simulator/test_programs.py`, failed before.

**Cost.** None.
