# Bug 846: in some spellings, a float32 film is above its own depth

State: fixed

Found by a model, testing the fix of [bug 904](bug-904-float32-condition-depends-on-spelling.md). With a film of 0.001 m, `depth > 0.001` left it out, but `depth > 1/1000` and `min(depth, 0.3) > 0.001` counted it.

**Cause.** Only a written number was rounded, and only beside a term whose every value was a float32.

**Fix.** One rule for both sides: if a comparison only chooses among float32 fields and terms that read no field, each of the latter is worked out and rounded, within that comparison alone.
So `max(depth, 0.3) == 0.3` holds, and `max(depth, 0.3)` still gives 0.3. An earlier guess was that this needed float32 kernels.
Arithmetic on a field stays in float64, where the film is 0.00100000005.

**Test.** `tests/views/test_float32_conditions.py` compares 360 spellings with NumPy in float64. 144 of its 180 cases failed before.

**Cost.** None for each query, since a text is resolved once.
