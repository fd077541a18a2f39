# Bug 810: `tend` waits for ever for a lost node

State: partly fixed

Found by a model, testing the fixes of bugs 804 to 808. The fix of bug 808 caused it. It shows if the node was first cut off from steering, or if there is no spare and no `--restarts`.

**Cause.** A node whose silence the steps outlast leaves `Losses._answered`, so it never counts as silent again. With no `--restarts`, `tend` never kills for a silent node.

**Fix.** Every silent node has [one count](../moves-and-tending.md#tend): its silence since the last step. Both special cases are deleted.
With no spare, the gateway must hear other ranks stand still. I had left that out, and a model, testing the fix, saw `tend` end a stepping run whose nodes were all cut off. Such a run looks the same as one whose nodes are all lost, so `tend` waits, and says why.

**Why no rule can mend the rest.** Take two histories. In one, every node loses power. In the other, they lose the steering network and the folder for an hour, and step on.
No byte from them reaches `tend`, a gateway or the folder in either, so `tend` must do the same in both. Ending the job is wrong in the second, and waiting is wrong in the first. Any limit is some outage's length.
With no spare it waits, since ending gains nothing. Spares are the operator's word to restart. Nodes that still reach the folder [are told apart](bug-1302-tend-kills-a-run-that-it-cannot-hear.md).

**Test.** In `tests/launch/test_losses.py`, whose last is expected to fail for each history.

**Cost.** A working run is ended if a node is off the steering network while no step finishes for a minute, and for 200 steps' time. `--lost-after` raises the minute, and the Slurm script makes it twelve if it is never to restart.
