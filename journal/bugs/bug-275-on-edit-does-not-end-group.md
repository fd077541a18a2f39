# Bug 275: an `on_edit` that raised didn't end a group of stock writes

State: fixed

A model suspected it while reading the fixes, and another reproduced it. The group's later commands ran on all ranks.

**Cause.** The ranks compared results within a group only after own commands and effects, as if a stock write ran none of the solver's code.

**Fix.** The check before a group also says whether any rank's object has an `on_edit`. The ranks compare after each write to such an object.

**Test.** `test_a_group_of_builtin_writes_ends_on_all_ranks_at_an_on_edit_that_raises_on_one`, in `tests/races/test_agreement.py`, failed before.

**Cost.** One more reduction for each such write in a group, but for the last.
