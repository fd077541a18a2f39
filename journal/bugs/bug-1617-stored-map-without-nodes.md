# Bug 1617: a gateway that outlived the nodes refused their stored maps

State: fixed

A model ended a job and its agents, and left the gateway running. `tracked` and `kept` said that no node could be reached until the gateway was restarted. A dead run's forgotten track raised `RankDied`.

**Cause.** Only a gateway that had never heard the ranks went to its store.

**Fix.** It also goes there once the ranks are dead, or have been out of reach for longer than a failover takes. It gives a final map only if no newer track has that name.

**Test.** `test_stored_maps_are_read_by_a_gateway_that_has_outlived_the_nodes` in `tests/races/test_after_a_death.py`.

**Cost.** With `last_kept`, a gateway that is cut off from a live run gives its last copy, marked as behind, where it used to refuse.
