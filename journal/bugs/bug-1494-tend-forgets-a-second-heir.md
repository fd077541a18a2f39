# Bug 1494: `tend` gave up if a node's spare was lost too

State: fixed

Found by a model, testing as an operator, in code from before the fixes that it was given. A spare took a silent node's steering roles, and died. A second took them over. `tend` then ended, saying that no spare was left for the node.

**Cause.** It kept the first spare as the node's heir.

**Fix.** An heir's successor is the heir.

**Test.** `test_a_node_goes_to_the_spare_that_has_its_steering_roles_now`, in `tests/launch/test_replacing.py`.

**Cost.** None.
