# Bug 374: bounds that passed over NaN hid a blow-up from `max` for good

State: fixed

Found by a model, trying to break the second fix of bug 338, with bounds from `np.nanmax`.

**Cause.** The audit skipped NaN as those bounds did, and looked at one side only.

**Fix.** Any cell that isn't finite disproves a finite bound.

**Test.** The first of `tests/rank/bindings/test_solvers_own_word.py`, which its finder saw fail.
The audit's own tests had a NaN under a finite bound, against the manual. That patch's bound is now NaN.
