# Bug 481: a WebSocket subscription never ended if the run's last step could not be shown

State: fixed

Found by a model, testing the clients. While the ranks answer, a subscriber is shown steps that are never kept. If the solver then closed without `publish`, or with shared memory full, only
an older step was left. The subscriber got `unavailable` again and again, never `final`. It is what [bug 453](bug-453-subscription-outlives-a-full-memory.md) left behind.

**Cause.** The socket took every `Unavailable` for a passing one. The Python client asks for the run's state, and raises.

**Fix.** The failure is final if the run had ended before the poll began, and no later attempt is known to the gateway or the subscriber. A poll that only overlaps the end is tried again, since the last step may be on its way.

**Test.** The first with a WebSocket in `tests/client/test_watching.py`, which failed before. The finder's script passes both without `publish` and with full memory.

**A first form** also ended a subscription after 2.6 s if an ended run's agents were only paused, as another model found. So the gateway must now be hearing some node. A second test shows that.

**Cost.** While no node can be heard, a subscriber gets passing failures, whether or not the run has ended.
