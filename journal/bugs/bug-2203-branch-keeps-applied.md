# Bug 2203: in a what-if, a write that now lost a sixth stayed `applied`

State: partly fixed

A model skipped a `refine`, so that a later array's edge lay on coarse cells. The mesh gained 1,000 of 1,200, and the history said `applied`, with no `shortfall`.

**Cause.** The ranks sent a repeated command's receipts up again only if its fate on the ranks had changed, or it had been `partial`. [A measured loss](../measured-losses.md) shows only in the sum of those receipts.

**Fix.** They also send those of every array's write to a mesh, wherever the outcome may change. That goes by the command, since all ranks must agree and only some have a tally.

**What is left.** A rank keeps 2,048 such receipts. Of 5,000 writes that a paused parent had applied at one step, the branch made 2,048 `partial`. The rest stayed `applied`, with no `pieces`, as [when a node is not heard](bug-1759-polygon-loses-its-source.md).

**Test.** `test_a_skip_has_a_write_that_was_applied_measured_again` in `tests/races/test_builtin_writes.py` failed before.

**Cost.** In a branch that has a change, each inherited write of an array takes one more receipt, and its outcome is `revised` even if it ends as it did.
