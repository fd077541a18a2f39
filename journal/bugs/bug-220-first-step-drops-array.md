# Bug 220: An array that the first step dropped went unnoticed

State: fixed

Found by a model, testing the library inside solvers. After `water, q = set_up()` and `q = q + 1`, replies showed the first state for good.
So did `self.h = self.h + 1` after a binding in a constructor. At the first boundary nothing holds the array and its binder has returned, just as
with a constant, so it was excused.

The library now looks for a successor: an array of that shape which no field shows, under the field's name, a name that the binding used, or
the variable that the function's result went to. If a step replaces or changes that, the field gets the error. We decided against blaming on the
name alone, since a solver may keep a copy of a constant.

`test_a_dropped_array_is_never_shown_as_a_later_step` in `tests/found/test_dropped_arrays.py` failed before. `tests/core/test_swaps.py` has four such solvers and three constants.

**Limits.** The evidence takes two boundaries, whose replies can be stale. A successor under none of those names, or one that stays in place and at rest for ten steps, is missed.
**Cost:** one search for each such array, and at most ten digests of each candidate.
