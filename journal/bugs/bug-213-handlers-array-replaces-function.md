# Bug 213: A handler's new array silently replaced the solver's

State: fixed

[A rule](../bindings-are-functions.md) has replaced the guess, and `tests/rank/bindings/test_binding.py` holds the case. What follows is from before that.

Found by a model, testing the fix of bug 49. With a named array, a view or a list, `target["h"] = new` was `applied`, the solver never
got it, and every later reply showed that array. The fix had judged the assignment as it was made, by the array's kind.

It is now judged after the handler has returned, when its variables are gone, by one question: will the solver get this array?
It will if the field's function returns it, if anything else refers to its memory, or if the solver fetches the field. If not, and
the solver has a function or is seen to hold the old array, the old binding comes back. The values are then [copied into that array](../handlers-arrays.md), and the command fails only if they can't be.

`test_an_applied_command_reaches_the_solver_and_replies_follow_it` in `tests/found/test_handlers_that_bind_arrays.py` failed in three
cases before. `tests/rank/bindings/test_own_memory.py` crosses five kinds of array with three ways of binding, and has four solvers that do get it.

**A later check.** A solver that computes in its own array may also fetch the field, only to look. So if the solver still has the old array when the new one is accepted, both are read at steps that grow further apart. Should the old one change
and the new one not, the field gives errors until it is bound again. Replies had been wrong for good, and now are for a step or two, or as long again as the model had rested. See `tests/core/test_offered_arrays.py`.

**What is left.** That solver's first such command is still `applied`, unless only a field's function has fetched. When its outcome is due, `h = water["h"]; h += 1` and `water["h"].max(); h += 1` have both fetched the field and both hold the old array, and only the next step
tells them apart. Writing the new values into the old array would serve both, but [that was bug 208](bug-208-handlers-array-written-over-old.md). A test that is marked as expected to fail shows it.
A lent array always seems held. A reaction is the solver's own code, so it is judged only where it would replace a function.
