# Bug 47: A stock command recycled a lent array that the solver still held

State: fixed

Found by a model, testing with solvers of its own. After one `add`, the first bed, which the solver had kept and never released,
filled with water levels.

`edit` bound the field to a copy and put the old buffer on the free list. Now [the solver keeps its
array](../memory-edits-keep-the-array.md), and only `release` frees one. The command shows in that array, as it does in a replay.

`test_an_array_that_a_command_has_written_to_is_not_lent_again` in `tests/rank/bindings/test_own_memory.py` failed before and passes now,
as does the tester's script.
