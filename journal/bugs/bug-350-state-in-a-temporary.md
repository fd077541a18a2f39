# Bug 350: a solver whose state was in a temporary at every other step got stale replies

State: fixed

A model suspected it from reading the fix of [bug 287](bug-287-in-place-array-taken-for-swapped.md), which caused it. With `h = h + 1` at odd steps, and a write to the bound array at even ones, half of all replies were a step old.

**Cause.** A variable that came back and let its other array be freed was disregarded for good.

**Fix.** Its temporaries now count as one twin in the check by contents. If they change at just the steps that leave the bound array alone, the field is refused. A temporary that only holds the array's values, in any type, doesn't count.

**Tests.** `test_a_temporary_that_holds_the_state_at_every_other_step_is_found`, in `tests/core/test_swaps.py`, failed before. `test_a_copy_for_output_between_a_fields_steps_is_no_twin` guards the exception.

**Limits.** They are those of [bug 66](bug-66-swaps-not-found.md). The evidence takes up to eight steps. And if the bound array changes at two steps in a row, a temporary at other steps is taken for output, which it can't be told from.
