# Bug 1910: a failed write to a BMI model took effect at its next update

State: fixed

A model found it, testing release 0.3.0. Three adds of 10 were `failed` and put back, and left 30. Another model found that a refused `set` listed inputs that had not changed, and ended the series of one.

**Cause.** A model may hold what `set_value` gives it until its next update. Putting back skipped any setter whose getter showed no change. Scalars were never put back.

**Fix.** From format 7, any solver's setter gets the old values even then. The driver also puts back every scalar that a refused command has sent, and takes those that are as before off the outcome's `changed`. A set of parameters whose failed reaction has left nothing changed counts as undone, so it ends no series.

**Test.** `tests/bmi/test_writes.py` and `test_a_refused_set_has_changed_nothing_and_ends_no_series` failed before.

**Cost.** One more call of the setter after a failure. A model that holds its inputs still can't be written to, since it looks like one that ignores them.
