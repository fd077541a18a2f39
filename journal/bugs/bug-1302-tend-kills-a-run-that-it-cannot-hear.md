# Bug 1302: with a spare, `tend` killed a stepping run that it could not hear

State: fixed

Found by a model, following a lead from bug 810. The only node was cut off from the steering network. `tend` ended it after 5 s, in which it had taken 150 steps. Release cdf9a99a has it too.

**Cause.** With spares, a gateway that heard no rank counted as one that heard no step.

**Fix.** The first node's agent leaves a pulse in the folder each second, with its ranks' count of ballots. While that count moves, `tend` ends nothing. While only the pulse does, and no rank is heard, it waits as for a long step.
The file is named after the node. At first it wasn't, and a model saw a replaced node's pulse hide the next loss.
Never ending an unheard run was weighed. It would leave a spare useless to a run on one node. Only waiting a minute would still kill on silence. If the folder is cut off too, [no rule can tell](bug-810-tend-waits-for-ever-for-a-lost-node.md).

**Test.** `test_a_run_that_is_heard_only_through_the_folder_is_not_ended_while_it_steps`, in `tests/launch/test_losses.py`.

**Cost.** One write of 41 bytes a second, on one node, in a run that has spares or has replaced a host.
