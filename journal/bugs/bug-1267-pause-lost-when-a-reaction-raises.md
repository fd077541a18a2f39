# Bug 1267: a pause is `applied`, but the run goes on while a series' reaction raises

State: open

A model found it, testing the fix of [bug 1260](bug-1260-series-end-value-not-held.md). Release cdf9a99a has it too.

**How.** While a BMI model refused a series' value at every step, a pause didn't stop the run.

**Cause.** By its finder's reading, `apply` raises the reaction's error before it stands.

**Fix.** None has been tried. Cancel the series first.

**Test.** `test_a_pause_holds_while_the_model_refuses_a_series`, in `tests/bmi/test_command.py`, is expected to fail.
