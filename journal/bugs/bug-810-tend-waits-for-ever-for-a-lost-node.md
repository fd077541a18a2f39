# Bug 810: `tend` waits for ever for a lost node

State: open

Found by a model, testing the fixes of bugs 804 to 808. The fix of bug 808 caused it. It shows if the node was first cut off from steering, or if there is no spare and no `--restarts`.

**Cause.** A node whose silence the steps outlast leaves `Losses._answered`, so it never counts as silent again. With no `--restarts`, `tend` never kills for a silent node.

**Test.** `test_a_node_that_was_cut_off_and_is_then_lost_is_given_up`, in `tests/launch/test_losses.py`, is expected to fail. It gives `Losses` the same signs as the test of bug 808, for longer, so a sound fix needs another sign. The second case has no test.
