# Bug 218: A new empty array was taken for a copy

State: fixed

Found by a model, testing the fix of bug 53. On a rank with no patches, a function returned `np.empty((0, 8, 8))`, and a handler's
`edit` failed there, since two calls gave different memory.

A rank with no patches or points has no write to lose, so it is no longer checked, whatever its function returns.
`test_a_handler_runs_on_a_rank_with_no_patches` in `tests/found/test_handlers_that_bind_arrays.py` failed before and passes now. It costs nothing.
