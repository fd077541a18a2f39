# Bug 49: `+=` in a handler unbound a function

State: fixed

Found by a model, testing with solvers of its own. After one command with `target["level"] += depth`, half of the replies were a
step old, and half of the commands were lost.

Python ends `+=` with an assignment, which the library took for a new, fixed binding. Assigning the memory that a function has
just returned now keeps the function, in a handler or in the solver's loop. In a handler it doesn't count as a binding at all, so
it can't end the watch for swaps.

`target["h"] = target["h"] + x` is the same mistake, with any kind of binding: the field became an array that the solver didn't
have. We copied such an array into the solver's own, which was [a worse bug](bug-208-handlers-array-written-over-old.md). Now
[the command fails](bug-213-handlers-array-replaces-function.md) if the solver won't get it.

`test_adding_to_a_field_in_place_keeps_its_function` in `tests/rank/bindings/test_own_memory.py` failed before and
passes now, as does the tester's script.
