# Bug 276: a solver that fetches a handler's array on an effect saw the command fail, and its replay differed

State: partly fixed

Found by a model, testing the fix of bug 213, which caused it. The first such command of each attempt was `failed`. A replay applied
the second attempt's, and ended 1000 above the run.

**Cause.** Whether the solver would get a handler's new array was judged by whether this process had seen it fetch the field. No checkpoint holds that.

**Fix.** A command that declares an effect tells the solver, so its array is bound. If the solver hasn't fetched or bound the field by
the end of that boundary, queries and commands on the field get an error until it does. And where a command failed on a rank for this
reason, a later attempt or a replay disregards the fetches that it has seen, so the command fails there again. The saved error says which field it was.
Putting the fetches in the checkpoint was the other way, but a checkpoint is rank 0's, and ranks may differ in what they fetch.

**Tests.** Three in `tests/found/test_solvers_that_take_a_commands_array.py`, and `tests/core/test_offered_arrays.py`. With only the first half of
the fix, the replay of a command with no effects still ended 1000 above its run.

**What is left.** If the command declares no effect and the solver fetches only on `"applied"`, the first in each attempt still fails, and its replay agrees.
The test of that is marked as expected to fail. Until it has been given `"applied"` once, that solver has done all that one which never fetches has done. So accepting its command would lose the other's, and a failure that changes nothing is the lesser harm.
Reading its bytecode for a later fetch can't say under what condition that runs. From reading, not run: an outcome that only a checkpoint holds has no error, and is judged afresh.

**Cost.** A little of bug 213 is back. If the command has an effect and the solver never fetches, it is `applied` though the solver lacks the array.
The field then gives errors, not wrong replies.
