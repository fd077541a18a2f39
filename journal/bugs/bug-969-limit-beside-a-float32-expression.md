# Bug 969: a float32 film passes an alarm's limit or a contour's level if the field is an expression

State: open

A model found it, testing the fix of [bug 964](bug-964-threshold-by-zone-not-rounded.md). `max(depth, 0) > 0.001` holds on 500 m², but the contours of `max(depth, 0)` at 0.001 cover 5,000. A defined name for `depth` does the same.

**Cause.** `names_float32` knows only declared fields.

**Fix.** None has been tried. The builder of expressions knows which terms choose among float32 fields. But such a term may also give an unrounded number, as `max(depth, 0.3)` does, so the values must be rounded along with the limit.

**Test.** The last of `tests/views/test_float32_conditions.py`, which is expected to fail.
