# Bug 1759: an array that was added over a polygon lost a sixth of itself, and was `applied`

State: partly fixed

A model found three such cases in plain use. A polygon across two levels lost 16.7%. A ditch and a bank of equal volume gained 9% of all that was moved. A long channel on 12,000 triangles lost 13%.

**Cause.** Each geometry had its own prediction of the loss. One judged each level as if the whole edge lay on it, and compared only absolute values. Another reported only a cell that alone misplaced 0.1%.

**Fix.** [The loss is measured](../measured-losses.md), by each rank in its own cells, and judged in the sum.

**What is left.** No rank knows the sum. If a node is not heard, or the outcome comes from a checkpoint after a crash, `pieces` is `None`, and only the older predictions can make it `partial`. A strict expected failure in the same file shows that.

**Test.** `tests/commands/test_small_losses.py` holds 450 random cases on six kinds of mesh against Shapely, to a part in ten million, and has these three by themselves. They failed before. `tests/races/test_builtin_writes.py` resumes from before and after such a write.

**Cost.** An array's write whose edge cuts cells takes a rank 1.4 to 2 times as long.
