# Bug 407: taking a group back wrote stale values over those that `on_edit` had fetched

State: fixed

Suspected by a model that read the code, and shown in the simulator by the one that fixed it.

**Cause.** The rows to put back were read before the solver's `on_edit`, which may bring the array up to date, as from an accelerator.

**Fix.** They are read after it, from the array that the field's function then gives.

**Test.** `test_what_on_edit_has_fetched_is_not_taken_back`, in `tests/races/test_failed_groups.py`, which failed before.
