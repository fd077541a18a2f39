# Bug 182: a gather failed when its only station was lost for over a lease

State: fixed

Found by a model, testing slow links and lost stations. Every agent was well and chunks were flowing, but a node whose turn had not come let its step go.

**Cause.** Chunks are read at the agents' bulk ports, but leases were renewed only through the tree.

**Fix.** A gateway renews the lease of each node that it can't hear at that node's bulk port, 64 at a time. A gateway that has restarted meanwhile knows no node's address, and still can't.

**Test.** `test_a_long_gather_outlasts_the_only_station` in `tests/station/test_links.py`. A renewal can now take 2 s if a node is unreachable.
