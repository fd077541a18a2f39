# Bug 384: a group went on after its stock write had failed

State: fixed

Found by a model, comparing this release with 8e7a9b2, which half applied such a group too. The error could also say that a command which stayed was taken back.

**Cause.** Ranks compared their results after a stock write only if it had effects or its object an `on_edit`. A write also fails if its field's function refills one buffer, which shows only afterwards.

**Fix.** Ranks also compare after a write to an object that has such functions. Stopping alone would leave the earlier commands applied, so those are taken back, with
the failed one's writes on other ranks, just as when the solver's own command fails. That holds too when `on_edit` raises.

**Tests.** `tests/rank/commands/test_undo.py`, and `test_a_builtin_write_that_fails_on_one_rank_is_taken_back_with_those_before_it` in `tests/races/test_failed_groups.py`.

**Cost.** A group takes one more reduction for each write to an object with a field that is bound to a function. If a write to such an object, or to one with an `on_edit`, is not its first, it copies the patches that it writes.
