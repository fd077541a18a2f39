# Bug 516: a field was refused for good after a handler had given the solver a steady new array

State: fixed

[A rule](../bindings-are-functions.md) has replaced the guess, and `tests/rank/bindings/test_binding.py` holds the case. What follows is from before that.

Found by a model, trying to break the fix of [bug 464](bug-464-stored-array-never-arrives.md), which caused it. A handler switches from a measured wind to a steady one, as the manual says, and the solver goes on updating the measured array.
Queries and writes of that field were then refused. Release 8e7a9b2 served them.

**Cause.** An old array that changes beside a new one that doesn't was taken to show that the solver had never got the new one.

**Fix.** That watch no longer starts if the solver fetches the field, or if the field is static, where the solver's own array wouldn't change either.

**Cost.** A solver that fetches the field only to look at it, and whose handler assigns a stored array, again gets stale replies with no error.

**What is left.** A steady field that isn't declared static, in a solver that never fetches it. That can't be told from bug 464. The watch was kept, since a false refusal is less bad than wrong replies.

**Test.** `test_a_solver_may_use_a_steady_new_array_and_still_update_the_old` in `tests/core/test_offered_arrays.py`. Two cases failed before and pass, as do both of the finder's. The third is expected to fail.
