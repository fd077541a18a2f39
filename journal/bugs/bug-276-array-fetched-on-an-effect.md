# Bug 276: a solver that fetches a handler's array on an effect saw the command fail, and its replay differed

State: fixed

Found by a model, testing the fix of bug 213, which caused it. The first such command of each attempt was `failed`. A replay applied
the second attempt's, and ended 1000 above the run.

**Cause.** Whether the solver would get a handler's new array was judged by whether this process had seen it fetch the field. No checkpoint holds that.

**Fix.** A command that declares an effect tells the solver, so its array is bound. If the solver hasn't fetched or bound the field by
the end of that boundary, queries and commands on the field get an error until it does. And where a command failed on a rank for this
reason, a later attempt or a replay disregards the fetches that it has seen, so the command fails there again. The saved error says which field it was.
Putting the fetches in the checkpoint was the other way, but a checkpoint is rank 0's, and ranks may differ in what they fetch.

**Tests.** Three in `tests/found/test_solvers_that_take_a_commands_array.py`, and `tests/core/test_offered_arrays.py`. With only the first half of
the fix, the replay of a command with no effects still ended 1000 above its run.

**With no declared effect,** the first such command of each attempt still failed, since that solver had done nothing that one which never fetches hasn't.
[Both are now served](../handlers-arrays.md), so they needn't be told apart. `test_a_solver_may_fetch_a_handlers_array_after_any_command` was expected to fail, and passes.
The first fix still decides where the old array can't be written to. There a command with no effect is refused, with the reason.
