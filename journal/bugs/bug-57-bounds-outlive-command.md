# Bug 57: A maximum missed a confirmed write

State: fixed

Two models found it, one testing queries and one testing with solvers of its own. One `query_all` gave a maximum of 1 and a probe
of 50.

A command ended only the bounds of its own target, but it may write the same memory through another object, and a handler may
write anything. Every command, and every `edit`, now ends the bounds of all objects. So a maximum at such a step reads every
patch.

`test_a_command_ends_the_bounds_of_every_object` in `tests/rank/bindings/test_own_memory.py` failed before and passes now, as do both
scripts.

A reaction runs also on ranks where its command touched nothing, so it ends the bounds too.
