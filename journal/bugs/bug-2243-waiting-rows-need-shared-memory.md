# Bug 2243: Rows on the nodes' disk were not fetched once shared memory was gone

State: fixed

A model ended a run in an outage, cleared shared memory as a batch system does, and started the roles again as the manual says. The record lacked its last 80 steps, which lay in the run's folder. Only a resume fetched them.

**Cause.** An agent offered only the attempts before the newest, and a gateway recalled those only while it heard every rank.

**Fix.** An agent with no ranks offers all that it has. A gateway with no ranks recalls that, and finishes the rows with the declarations in its store. If it has none that fit, the rows stay on the nodes.

**What is left.** [Maps](bug-2245-waiting-maps-need-shared-memory.md) still wait for a resume.

**Test.** `test_the_roles_alone_store_the_rows_of_nodes_that_have_lost_their_memory` failed before.

**Cost.** None.
