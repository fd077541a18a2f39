# Bug 187: a solver's long pause ended a subscription

State: fixed

Found by a model, testing clients. A solver with large arrays wrote a checkpoint for 15 s, and `livesteer watch` ended with `Unavailable`.

**Cause.** After a long poll, a subscription sends a plain query to tell a slow step from a lost run. When the ranks answer, the last kept step is older than the last update, so that query failed too.

**Fix.** A Python subscription then asks for the status, and goes on waiting if the run is running or stalled. One over WebSocket already went on after such a failure.

**Test.** `test_a_subscription_outlasts_a_solver_that_stops_to_write` in `tests/client/test_watching.py`. The fix costs nothing.
