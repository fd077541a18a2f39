# Bug 221: On Python 3.14 an array that was bound from a local variable was never watched

State: fixed

Found by a model, testing on 3.14, which lends a local's reference to a call without counting it. The array then looked like a temporary,
and dropping it gave frozen replies.

A first binding now also looks through the caller's variables. The case `local` in `tests/found/test_dropped_arrays.py` shows it on 3.14.
`test_swaps.py`, `test_own_memory.py` and `test_last_step.py` in `tests/rank` pass on 3.11, 3.12, 3.13 and 3.14. CI runs only 3.11.
