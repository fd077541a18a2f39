# Bug 2320: a sound reaction that ends with the old values fails its command

State: fixed for the solver's own arrays, and open for a buffer that the getter reuses

A model found it, checking why a test's expected outcome had become `failed`. The fix of [bug 2051](bug-2051-edit-of-a-reused-buffer.md) caused it, so release 0.3.0 doesn't have it.

**How.** A field has a setter, and its getter gives the solver's own array. A reaction subtracts from `edit("h")`, and then sets `self.h = np.maximum(h, 0)`. If those cells were all dry, the command was `failed`, though the values were right.

**Cause.** Any edit whose cells ended with their old values counted as lost.

**Fix.** An edit counts as lost only if the getter gives the same memory again, and so has filled it anew. Here it gives another array.

**What is left.** With a reused buffer, a reaction that stores its edit by its own code and clamps it back leaves the same bytes as one that stores nothing. Its values are right, and its command is `failed`, with the cure: `editing`, which the manual of 0.3.0 already asks for.
To undo bug 2051's fix would cure that, but a lost write would again be `applied`, which is worse.

**Test.** `test_a_reaction_may_edit_the_solvers_own_array_and_clamp_it_into_a_new_one`, in `tests/rank/objects/test_drafts.py`, failed before. `test_nor_is_it_failed_if_it_ends_with_the_old_values` is expected to fail.

**Cost.** A reaction's plain `edit` compares the arrays' addresses once more. That was not timed.
