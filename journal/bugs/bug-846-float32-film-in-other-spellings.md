# Bug 846: in some spellings, a float32 film is above its own depth

State: open

Found by a model, testing the fix of [bug 904](bug-904-float32-condition-depends-on-spelling.md). With a film of 0.001 m, `depth > 0.001` leaves it out, but `depth > 1/1000` and `min(depth, 0.3) > 0.001` count it.
By the code, so does an alarm or a contour of an expression such as `abs(depth)`.

**Cause.** Only a written number is rounded, and only beside a term whose every value is a float32. The other answers are right in float64, where the film is 0.00100000005.

**Weighed, and not built.** Letting any number pass in `min` would make `max(depth, 0.3) == 0.3` false. Rounding that number too would change what the expression gives. Folding constants cures only the first spelling.
One rule would be to do all arithmetic on such fields in float32, as NumPy does, which needs other kernels.

**Test.** `tests/views/test_float32_conditions.py`, which is expected to fail.
