# Bug 67: A command's check cleared the error of a dropped array

State: fixed

Found by a model, testing with solvers of its own. Queries were refused until a check read `target["level"]`. The command was then
applied to the dropped array, and replies showed that.

Fetching a field counts as the solver's word that it knows the array, except inside a handler. Checks were not wrapped as handlers
are. Now handlers, checks and stock commands all run under the same flag, and a second flag that stock commands had is gone.

`test_a_check_does_not_vouch_for_an_array_that_the_solver_has_dropped` in `tests/rank/bindings/test_own_memory.py` failed before and passes
now, as does the tester's script.
