# Bug 2245: Maps on the nodes' disk waited for a resume once shared memory was gone

State: fixed

A model found it with [bug 2243](bug-2243-waiting-rows-need-shared-memory.md). The maps stayed in the run's folder, and reading one raised. Only a resume stored them.

**Cause.** A gateway asked for maps only once it had the ranks' list of tracks. An agent said that it held some only if they were of an attempt before the log's.

**Fix.** An agent with no ranks says so of every attempt, and answers a gateway that knows no attempt. Such nodes were already asked and counted after a resume that had left them out, and a gateway now does that with no ranks too, and for a backup.

A wrong guess: we took such an agent's attempt for 0. It learns the log's from the gateway.

**Test.** `test_the_roles_alone_store_the_maps_of_nodes_that_have_lost_their_memory` failed before. It now also reads each map.

**Cost.** None.
