# Bug 287: an array that was only updated in place was refused for good

State: fixed

[A rule](../bindings-are-functions.md) has replaced the guess, and `tests/rank/bindings/test_binding.py` holds the case. What follows is from before that.

Found by a model, testing with solvers in ordinary styles, in three forms.

| Solver | Now |
|---|---|
| `u = u.astype("f4")` for output, at some steps | The variable's return was taken as proof of a swap. But a ring keeps its arrays, so if the other one has been freed by then, the variable is disregarded, unless it [holds the state at every other step](bug-350-state-in-a-temporary.md). Only the first such step gives the error |
| `u = 0.99 * state.u; state.u[...] = u`, at rest at first | The watch ended after ten steps. It now goes on, ever more rarely, and ends the error once the array has changed and equals the variable's |
| `q[0]` is bound, and `q[1]` changes at the other steps | Still refused |

**What is left** can't be told from a solver that must be refused. While all is at rest, the second shows the same variables and bytes without its copy back, and would then lose every command. The third is `u[step % 2]`,
but for which array each step reads. Binding a function cures both.

The last tests of `tests/core/test_swaps.py` show the two fixes. `test_an_array_that_is_updated_in_place_is_never_refused` in `tests/rank/bindings/test_ordinary_styles.py` has the rest, marked as expected to fail.
