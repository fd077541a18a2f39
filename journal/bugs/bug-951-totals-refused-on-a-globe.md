# Bug 951: `totals` was always refused on a globe, and on many regional meshes in degrees

State: fixed

A model found it, testing the fix of bug 842, which caused it.

**Cause.** For features with no geometry, `totals` plans a box far to the north-east of the domain. The new check of the seam took that for a user's box a turn away.

**Fix.** That box lies due north. No other view makes one up.

**Test.** `test_totals_are_served_on_a_globe`, in `tests/views/test_totals.py`. No test had asked for totals in degrees.

**Cost.** None.
