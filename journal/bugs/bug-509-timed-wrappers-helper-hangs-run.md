# Bug 509: `run` never ends if a wrapper under `timeout` leaves a helper behind

State: fixed

Found by a model, testing the narrower rule for [bug 361](bug-361-second-sigterm-after-inner-timeout.md). A script runs `timeout 1h wrapper.sh`, and the wrapper starts `tail -f log &` and then its solver.
The solver finishes within its time, but `run` waits until it is signalled. Before that rule, and in the release 8e7a9b2, it ended.

**Cause.** `_told_already` takes the whole group of a `timeout` that has started a rank for told, though no rank is left in it.

**Fix.** The group is waited for only if the rank itself has outlasted its `timeout`.

**Test.** `tests/found/test_helper_in_a_timed_wrapper.py` failed before, and passes. So does the finder's script.
