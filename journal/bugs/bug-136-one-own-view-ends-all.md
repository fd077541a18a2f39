# Bug 136: one own view that raised ended all own views on its node

State: fixed

Found by a model, testing queries. After a view raised `asyncio.CancelledError`, or a Rust library panicked, every later own view timed out.

**Cause.** Only `Exception` and `SystemExit` counted as a view's errors. Anything else ended the agent's one worker thread.

**Fix.** Whatever a view raises is its query's error, in agents, stations and gateways. Only a `KeyboardInterrupt` in a main thread, which
is a solver's Ctrl-C, still passes. A worker also answers with an error if the agent's own code fails.

**Test.** `test_a_view_that_raises_what_is_no_exception_fails_alone` in `tests/views/test_heavy.py`. The script passes. The fix costs nothing.
