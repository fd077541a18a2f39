# Bug 471: a 3-D window's to_xarray() did not say where it cuts

State: fixed

Suspected by a model, testing the clients, and reproduced by another. Windows of two planes had the same coordinates.

**Cause.** The result held no offset, and the default is worked out at the gateway.

**Fix.** A 3-D window's result has `offset`, which becomes a scalar coordinate named for its axis. An upright plane thus has both
x and y, and still gets no grid mapping.

**Test.** `test_a_window_says_where_it_cuts` in `tests/client/test_labels.py`. It failed before the fix and
passes with it.

**Cost.** One more number in the reply.
