# Bug 913: an order is refused just after the budget has been raised

State: fixed

CI found it, in one of three runs of the Fortran example's test. A record that followed `set_budget(1.0)` was told to raise the budget.

**Cause.** Orders were judged by the budget that the ranks had last reported. The gateway waited up to 3 s for a new one, but not in a pause, which that test had only just asked to end.

**Fix.** The gateway goes by the budget that has been set, and waits for nothing. Until the ranks have taken that up, the order brings it along for their own check.

**Test.** `test_a_record_is_judged_by_a_budget_that_has_only_just_been_raised`, in `tests/past/test_records.py`. The example's test no longer asks again.

**Cost.** None.
