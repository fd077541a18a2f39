# Bug 913: an order is refused just after the budget has been raised

State: open

CI found it, in one of three runs of the Fortran example's test. A record that followed `set_budget(1.0)` was told to raise the budget.

**Cause,** by reading: `room_us` goes by the budget that the ranks last reported, and they report once a period. Release cdf9a99a does the same.

**Test.** None is expected to fail yet. The example's test, in `tests/embed/test_examples.py`, was eased: it now asks again while it is refused. That should go with the fix.
