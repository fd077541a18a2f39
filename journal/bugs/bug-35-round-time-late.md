# Bug 35: an action for a round time ran a step late, or never

State: fixed

Found by a model, using the product in the field. Ten steps of 0.1 add up to less than 1.

**Cause.** Times were compared exactly.

**Fix.** A time counts as reached if it falls short by no more than a billionth of itself and a thousandth of the step. The second bound
keeps clocks that count from 1970 right. Schedules logged by earlier releases are compared exactly, so they replay as they ran.

**Test.** `test_an_action_runs_at_the_step_whose_time_has_only_rounded_below_its_own`, in `tests/races/test_schedules.py`. It failed before
the fix and passes with it, and so does the finder's script on real processes.

A clock in single precision rounds by more than that. A millionth would cover it, but would run about one action in a thousand early for a
solver with uneven steps. [Bug 313](bug-313-float32-clock-runs-actions-late.md) allows more only for such clocks.
