# Bug 2202: a `partial` write's `shortfall` could report a gain for a loss

State: fixed

A model compared outcomes with sums, on three ranks and a nested mesh. One write lost 94, and its `shortfall` said that it had gained 99.

**Cause.** If a rank's own estimate had made the write `partial`, its totals were kept, and [the measured ones](../measured-losses.md) dropped. The estimate judges each level as if the whole edge lay on it.

**Fix.** The measured totals take the estimate's place. The status is still the ranks'. If the write was also clipped or rounded, the totals can't be told apart, and stay as the ranks gave them.

**Test.** `test_a_write_that_a_rank_finds_partial_has_the_measured_loss` in `tests/commands/test_small_losses.py` failed on both meshes that have several levels.

**Cost.** None.
