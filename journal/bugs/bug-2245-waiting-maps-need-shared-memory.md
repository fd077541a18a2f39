# Bug 2245: Maps on the nodes' disk wait for a resume once shared memory is gone

State: open

A model found it with [bug 2243](bug-2243-waiting-rows-need-shared-memory.md). The maps stay in the run's folder, and reading one raises. A resume stores them.

**Cause.** A gateway asks for maps only once it has the ranks' list of tracks, and it counts the nodes' answers by that attempt's ranks.

**Fix.** None has been built. The gateway would have to count nodes by the size that their offers name, and to ask without a list.

**Test.** `test_the_roles_alone_store_the_maps_of_nodes_that_have_lost_their_memory` is expected to fail.
