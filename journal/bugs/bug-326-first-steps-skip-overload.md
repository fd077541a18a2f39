# Bug 326: schedules that applied as an attempt began skipped the check for overload

State: fixed

A model noticed it by reading, and another reproduced it. Of 300 schedules for consecutive steps, sent to a dead run, 212 were kept at the resume. The budget pays for about 40.

**Cause.** The check lays actions out in time, and passed everything until the ranks knew how long a step takes.

**Fix.** Until they do, a batch ends at any schedule that takes all waiting actions beyond 5 s of income. The rest are judged a step or two later. 45 or fewer are now kept.

**Test.** `test_schedules_that_apply_as_a_run_resumes_are_held_to_the_budget_too`, in `tests/races/test_expensive_commands.py`, failed without the fix.

**Cost.** In so large a series, a schedule for one of the attempt's first steps may be rejected as too late.
