# Bug 217: Binding before the swap was never found in a model that starts at rest

State: fixed

Found by a model, testing the fix of bug 66. After 40 steps at rest, replies were a step old for good. The check had 48 digests for the
life of the field, and spent two at each step while nothing changed.

It now rests as the check for turns does, for a quarter of the steps so far, which is what the manual said.
`test_binding_before_the_swap_is_found_in_a_model_that_starts_at_rest` in `tests/found/test_search_for_swaps.py` failed before and passes now.

**Cost.** While such a model rests, its binding stays on the slower path, and both arrays are read about six times each time the step count doubles.
