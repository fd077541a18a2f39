# Bug 186: An own command's array arrived read-only once it was over 128 KiB

State: fixed

A model found it, testing the clients: a solver that kept a command's array and updated it in place died of a larger one. Large arrays are mapped from the
node's shared file, and the mapping was read-only.

Each is now mapped to copy on write, so a node's ranks still share the pages that none changes. Two commands of a group that send equal arrays get a mapping each.
A resume or a replay makes one more copy.

The finder's `test_a_solver_may_write_to_an_array_that_a_command_gave_it` failed before, and passes.
