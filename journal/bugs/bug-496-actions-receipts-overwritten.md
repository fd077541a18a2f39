# Bug 496: after a gateway's outage, actions that had run stayed `scheduled` in the history

State: fixed

A model noted it while reading, and another reproduced it. With 1,000 actions waiting, 700 more schedules were acked, and the gateway stopped. All 1,700 ran, and some were listed as waiting for good.

**Cause.** A rank keeps its newest 2,048 receipts of actions. A schedule makes two, and gateways bounded only the receipts of entries.

**Fix.** A gateway lets a schedule into the log only while the ring has room for the actions that wait, and twice for each unsaved schedule. The first limit was cruder, and caused [bug 508](bug-508-schedules-refused-in-a-long-step.md). Otherwise it waits, as it does for the budget.

**Failed attempts.** With steps of 10 ms the budget usually refused the schedules first, so the test has long steps. A larger ring was weighed, and would take 450 KB more of each rank's shared memory.

**Not tried.** A resume's revisions use the same ring, so over 2,048 changed outcomes during one outage may still overflow it.

**Test.** `tests/rank/commands/test_schedules.py` failed before the fix.
