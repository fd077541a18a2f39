# Bug 340: a handler that changed a device and bound a new host copy was `failed`

State: fixed

A model suspected it from reading, and showed it. The solver's state had the command, and the outcome said that the solver knew nothing of the array.

With a function that returns a fresh copy, the handler's array was not the one that the function gave. It is now enough that they hold the same values. A copy that the solver doesn't keep worked already.

If the solver keeps its host copy in a variable, all that the library can see is as in [bug 213](bug-213-handlers-array-replaces-function.md). The values are now [copied into that copy](../handlers-arrays.md), which is right for both.
A read-only copy is still refused, as for a stock write, unless the field has `writable=False`.

`test_a_handler_may_change_a_device_and_bind_a_new_copy` in `tests/rank/bindings/test_solvers_own_word.py` failed for the function and for the variable, and passes.
