# Bug 313: with a float32 clock, an action for time 0.7 ran a step late

State: fixed

Found by a model, testing solvers.

**Cause.** The allowance for rounding was a billionth, and the nearest float32 to 0.7 is further below it than that.

**Fix.** A time that a float32 holds exactly may fall short by 2^-21 of itself, which is four to eight units in its last place, and still by a thousandth of the step at most. Uneven float64 clocks hardly ever give such times, so they
keep the small allowance. A float32 clock that adds up many steps drifts by more than any rounding, and its actions follow it.

**Test.** `test_an_action_runs_at_the_step_that_reaches_its_time_but_for_rounding`, in `tests/rank/bindings/test_ordinary_styles.py`. Its finder saw it fail, and it passes now.
