# Bug 75: an object read as absent while its node was frozen

State: fixed

A known doubt, which a model repeated, testing queries. All ranks deleted an object and one declared it again before the same `apply`. With that rank's agent frozen, a third of
queries got "there is no object".

**Cause.** Until the ranks next compare declarations, only the declaring rank lists the new object. The gateway took another node's list for the whole.

**Fix.** A list also names what has been deleted since the last comparison. A query about such an object goes to the ranks, so it is absent only if all of them say so, and otherwise the
missing node is named. While any rank is out of reach, the object also stays in the list that clients see, for that one ballot.

**Test.** `test_an_object_that_a_silent_node_declares_again_is_never_called_absent` in `tests/races/test_one_step.py`. The script passes.

**Cost.** Just after a true deletion, a query can take a few tries to be refused.
