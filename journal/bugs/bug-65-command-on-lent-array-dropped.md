# Bug 65: A command on a lent array was applied and dropped

State: fixed

The project's own records admitted it, and a model, testing with solvers of its own, showed it. A solver that kept its own
variable for a lent bed never saw `set bed`, though clients did.

The command wrote to a copy that only the library knew. We had thought that this had no cure, since nothing shows which array a
solver computes from. But the question needn't arise: [the copy now goes to the frames](../memory-edits-keep-the-array.md), and the
solver's array gets the write. The rule to read the field again after `apply` is gone from the manual.

`test_a_command_reaches_the_lent_array_that_the_solver_holds_and_no_kept_frame` in `tests/rank/bindings/test_own_memory.py` failed before
and passes now, as does the tester's script.

Reading the editor showed a related mistake. A write through a list of patches didn't mark a static field that shared its memory
through another list, so that field's copy went stale. Lists are now compared by their patches' addresses:
`test_a_write_shows_in_a_static_field_whose_patches_share_its_memory`.
