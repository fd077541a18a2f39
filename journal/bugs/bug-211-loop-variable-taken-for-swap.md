# Bug 211: Binding through a loop's variable was taken for binding before the swap

State: fixed

Found by a model, testing the fix of bug 66. A solver bound a constant tracer in a loop over all of them. At the boundary the variable
held the last tracer, which had changed, and that was all the evidence asked for.

A solver that really binds too early binds that successor at its next step. This one binds the same array again, which now ends the
check. The successor must also differ from the bound array, or the replies are right anyway.

`test_a_solver_may_bind_some_of_its_tracers_in_a_loop_over_all` in `tests/found/test_search_for_swaps.py` failed before and passes now. It costs nothing.
