# Bug 965: `Stack.only` dropped the ellipsoid, so `true_area` was in square degrees

State: fixed

A model found it, testing the fix of [bug 944](bug-944-cell-area-in-square-degrees.md), which caused it.

**Fix.** The method is deleted. The manual never had it, and nothing called it. So there is no test.
