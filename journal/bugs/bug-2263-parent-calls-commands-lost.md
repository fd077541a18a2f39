# Bug 2263: a parent's gateway called the branch's commands lost

State: fixed

A model started a parent's gateway after a take-over, to read it. A client of the branch reached it at the same address, and `wait` raised `BadRequest`: a restore had dropped the command. It had applied.

**Cause.** Since [bug 1800](bug-1800-take-over-leaves-its-parent-open.md) an ended log is served. It took an ack from an epoch that it didn't know for one that a restore had dropped.

**Fix.** An ended log answers `Unavailable`, and names its successor. It also gives clients no lineage, from which they would draw the same conclusion; that part has no test. Its history still ends early, as [was chosen](../a-take-over-is-a-restore.md#choices).

**Test.** The first of `tests/system/test_clients_after_a_take_over.py`.

**Cost.** None.
