# Bug 277: a write missed the copy that `on_edit` made, if the field was bound to a function

State: fixed

Found by a model, testing the fix of bug 247. The release has it too. `add` was `applied`, and the solver's state lacked it.

**Cause.** `edit` asked the field's function before `on_edit`, and returned that array.

**Fix.** It asks again after `on_edit`. A command that an earlier release applied is repeated without that, so that it computes as it did. That path has no test.

**Test.** `test_a_write_reaches_the_copy_that_on_edit_made`, in `tests/found/test_solvers_that_take_a_commands_array.py`.

**Cost.** One more call of the function for each edit of an object that has `on_edit`.
