# Bug 808: `tend` killed a run that had a long step while one node was off the steering network

State: fixed

Found by a model, testing the fixes of bugs 780 to 803. Release cdf9a99a has it too. The ranks had stepped on for a minute, over their own network.

**Cause.** The node's silence still counted, though those steps showed that it lived.

**Fix.** Steps that outlast a node's silence end its count. With no `--restarts`, `tend` never kills for a silent node.

**Test.** `test_a_node_whose_silence_the_steps_have_outlasted_is_not_lost_in_a_later_long_step`, in `tests/launch/test_losses.py`.

**Cost.** If that node is then really lost, `tend` says that it waits for a step. A cut that begins within a step of over 5 s still looks like a loss, as in [bug 408](bug-408-hung-survivors-block-a-resume.md).
