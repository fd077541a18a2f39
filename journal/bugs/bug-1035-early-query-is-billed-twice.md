# Bug 1035: some of a subscription's updates are paid for twice

State: open

A model found it, when a change of timing made a test fail. Release cdf9a99a has the same rule.

**Cause.** News of steps is rare while nobody asks, so a gateway goes by its clock in asking the ranks for a later step (`Lanes._is_near`). With steps that vary by a fifth, about one such query in ten is answered a step early. It is then asked and charged again. No update is wrong or lost, and the work is real.

**Fix.** None was tried. Asking later would make updates miss their steps. A view that stands on the nodes is not asked for in this way.

**Test.** One case in `tests/races/test_shared_topics.py` is expected to fail.
