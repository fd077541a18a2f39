# Bug 718: revised outcomes were lost while a gateway was away

State: fixed

Found by a model, testing release cdf9a99a. A resume revised 2,600 outcomes during an outage. The history called 552 of them `applied` until the run had ended, though all were now rejected.

**Cause.** Revisions share a ring of 2,048 receipts, and ranks can neither wait for a gateway nor learn what it has saved.

**Fix.** When such a receipt is overwritten, rank 0 sends its outcome to the log from a thread, as closing does. A ring that grows would have needed changes in agents, stations and gateways too.

**Test.** `tests/rank/log/test_revisions.py`.

**Cost.** A thread on rank 0, only in an attempt that gets so far. Outcomes that go this way have no count of pieces.
