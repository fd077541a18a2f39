# Bug 1754: an old entry with `resample="max"` had too narrow a box

State: fixed

The journal admitted it. Such a write reaches every cell that its region touches, and entries have said how far that is only since format 6. A write to the next cell did not conflict with an older one.

**Cause.** A missing margin was read as none.

**Fix.** An entry with `max` or `min` and no margin counts as writing its whole field.

**Test.** `test_an_extreme_that_was_logged_with_no_margin_may_have_written_anywhere` in `tests/commands/test_edge_cases.py` failed before.

**Cost.** Those old entries conflict with more, and any region finds them in the history. A gateway's index that 0.3.0 has built keeps the narrow boxes of the entries that it holds, which matters only for a basis from before 0.3.0.
