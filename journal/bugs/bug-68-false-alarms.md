# Bug 68: Correct solvers got the error for a swapped or dropped array

State: fixed

[A rule](../bindings-are-functions.md) has replaced the guess, and `tests/rank/bindings/test_binding.py` holds the case. What follows is from before that.

Found by a model, testing with solvers of its own. There were three.

- **Dimensional splitting** writes `u` and `v` in turns. A twin that another field shows no longer counts.
- **A loop in a function**, inside the `with` block, drops its arrays before `close()`. References are now counted at every boundary, and not again at closing.
- **A constant whose variable is deleted** after the last binding is excused if the same function later reads `water["bed"]`. A fetch has always vouched for an array, and this only takes it in advance.

`test_two_fields_that_are_written_in_turns_raise_no_alarm` and `test_a_deleted_variable_is_no_mistake_in_a_solver_that_fetches_the_array_later` in `tests/core/test_swaps.py`, and the last test of
`tests/rank/publishing/test_after_the_end.py`, fail on the old code. All three scripts pass.

**What is left** is a deleted constant that the solver never fetches there. We worked out a rule: excuse it if no other array of that shape is within reach. But `solver = Device(u0); del u0`
leaves the same objects and bytes, and would then show its first state at every step. A refusal is better than that wrong answer, and the error says to declare the constant as static. A test marked
as expected to fail shows it. Likewise, a split solver that binds only one of its two components looks just like `u[step % 2]`.
