# Bug 1865: A full store dropped an outage's steps before an alarm was tested on them

State: fixed

A model found it with a store of 20 MB and an outage of 40 s. The node had every step, and the alarm never fired.

**Cause.** New steps are stored while old ones are being recalled. The store's mark of what it has dropped moved to a new step, so the rest of the backlog counted as gone.

**Fix.** While an alarm is armed, the store drops nothing from the first turn that may be untested.

**Test.** `tests/past/test_full_stores.py` failed before, with a firing 462 steps late.

**Cost.** The store can pass its limit by the backlog until the next test.
