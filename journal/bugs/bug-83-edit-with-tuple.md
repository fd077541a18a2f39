# Bug 83: `edit` with a tuple of rows ended the run

State: fixed

Found by a model, testing with solvers of its own. `edit("bed", (0, 2))` worked unsteered, and raised `IndexError` once a step had
been kept.

The rows were used as a NumPy index into a spare's flags. [The spares are gone](../memory-edits-keep-the-array.md), and the library
only passes `rows` on to `on_edit`.

`test_an_edit_of_some_rows_keeps_what_the_solver_has_written_to_others` in `tests/rank/bindings/test_own_memory.py` tries a tuple and a
set. It failed before and passes now, as does the tester's script.
