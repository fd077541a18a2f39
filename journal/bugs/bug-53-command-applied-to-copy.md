# Bug 53: A command was applied to a copy, and lost

State: fixed

Found by a model, testing with solvers of its own. With `particles["mass"] = lambda: mass[alive]`, `set` was `applied`, and
neither the solver nor the next reply had it.

Before a command writes through a function, the function is now called twice, while the first result is still held. If the two are
not the same memory, patch by patch, the write is refused. A handler that fetches such a field gets it read-only, since reading it
is fine.

`test_no_command_is_applied_to_a_copy_that_a_function_has_made` in `tests/rank/bindings/test_own_memory.py` failed before and passes now,
as does the tester's script. It costs further calls of the function for each command.

A function can also fill one buffer afresh at each call, as `np.multiply(h, 2, out=shown)` does, and two calls then agree. So until a
write has been seen to last, the function is called again after the command. If that puts everything back, the command fails:
`test_a_write_to_a_buffer_that_its_function_fills_afresh_fails`. That reads the field three times, once for each binding.
