# Bug 969: a float32 film passes an alarm's limit or a contour's level if the field is an expression

State: fixed

A model found it, testing the fix of [bug 964](bug-964-threshold-by-zone-not-rounded.md). `max(depth, 0) > 0.001` held on 500 m², but the contours of `max(depth, 0)` at 0.001 covered 5,000. A defined name for `depth` did the same.

**Cause.** `names_float32` knew only declared fields.

**Fix.** It asks the builder of expressions, so limits and levels follow [the rule for conditions](bug-846-float32-film-in-other-spellings.md).
The values are rounded along with the limit, since `max(depth, 0.7)` gives an unrounded 0.7, which is above the float32 of 0.7.
On real processes, that missed a name that was defined after the client had fetched the declaration. So a window or track of such a name says `float32` itself.

**Tests.** The last two of `tests/views/test_float32_conditions.py`, and of `tests/past/test_float32_limits.py`. They failed before.

**Cost.** One more pass over a picture or an alarm's values.
