# Bug 2283: a write to a BMI field skipped the model's `set_value`

State: fixed for models that have `get_value_ptr`

A model found it, testing the fix of [bug 1912](bug-1912-bmi-marks-written-back.md), before any release had it. A model's `set_value` also updated its friction, and its `set_value_at_indices` only stored the cells. A write was `applied`, and the friction stayed at 25 where release 0.3.0 gave 36.

**Cause.** Every model got its writes by indices, though only those that show marks gain by that.

**Fix.** If `get_value_ptr` gives the model's own memory, and `get_value` shows just that, there are no marks, and `set_value` gets the whole array as in 0.3.0. A setter by indices is often written on top of that pointer.

**What stays.** With no pointer, nothing tells a model with marks from one whose setters differ. Calling both would write the marks back. That case is an expected failure.

**Test.** `test_a_write_reaches_what_only_set_value_updates[True]` failed before.

**Cost.** One comparison of the field at each write. It was not timed.
