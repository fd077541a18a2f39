# Bug 274: a plot erased its trace when a point at rest started to move

State: fixed

A model suspected it while reading the fixes, and another reproduced it. The fix of bug 118 caused it.

**Cause.** A point that had stood still and then moved was taken for a new one, unless its series overlapped the plot. A field is sampled one step at a time, so it never did.

**Fix.** A field's plot starts afresh only if the point was seen to be gone and is now elsewhere. Series keep their rule.

**Test.** `test_a_plot_keeps_its_trace_when_its_point_starts_to_move`, in `tests/console/test_values.py`, failed before.

**Cost.** If a point is replaced under its id between two samples, a field's plot goes on, as in the release. Nothing tells that from a move.
