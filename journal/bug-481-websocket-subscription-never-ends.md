# Bug 481: a WebSocket subscription never ended if the run's last step could not be shown

State: fixed

Found by a model, testing the clients. While the ranks answer, a subscriber is shown steps that are never kept. If the solver then closed without `publish`, or with shared memory full, only
an older step was left. The subscriber got `unavailable` again and again, never `final`. It is what [bug 453](bug-453-subscription-outlives-a-full-memory.md) left behind.

**Cause.** The socket took every `Unavailable` for a passing one. The Python client asks for the run's state, and raises.

**Fix.** The failure is final if the run had ended before the poll began, and no later attempt is known to the gateway or the subscriber. A poll that only overlaps the end is tried again, since the last step may be on its way.

**Test.** The last in `tests/found/test_subscription_ends_without_the_last_step.py`, which failed before. The finder's script passes both without `publish` and with full memory.

**Cost.** A subscription also ends with a failure if an ended run's nodes can't be reached for its timeout, as in Python.
