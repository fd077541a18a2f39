# Bug 331: watching compiled fields that change at every fourth step added 13 to 16%

State: fixed

Found by a model, testing with a C solver whose three tracers had a longer step. The search for [swapped pointers](bug-64-compiled-swaps-only-warned.md) read each tracer whole at most of the first 120 boundaries.

**Cause.** A spell of reading ended only after four quiet steps, or fourteen of any kind. That suits rings of up to four, but a compiled solver is only checked for a ring of two.

**Fix.** There, two quiet steps end a spell. And each further spell in a row that finds no ring lengthens the rest, from a quarter of the steps so far to all of them. Finding the field at rest starts that afresh.
From step 11 to step 1,000, such a field was read 173 times, and is now read under 35 times.

**Tests.** `tests/found/test_cost_of_watching_a_rhythm.py`, and `test_a_field_with_a_longer_step_is_seldom_read` in `tests/core/test_swaps.py`. Both failed before.

**Cost.** A swapping solver whose field has long changed only now and then, and then changes at every step, may be found only when the step count has doubled.
We weighed clearing such a field for good, and watching a sample of it. Either would miss some swaps for ever.
