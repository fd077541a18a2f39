# Bug 1590: a new connection got the map before the one that was due

State: fixed

A model saw it in two of four resumed runs. The simulator shows it with no resume, where the ranks answer between steps.

**How.** The run was at about step 32, and `kept(at_step=30)` gave step 20's map with no error. A gateway that had lost all its stations did the same for as long as it was cut off.

**Cause.** The gateway worked out which map was due from the last step that it had heard of. A client that had seen a later step made it wait, but a new one had seen none.

**Fix.** For a step or time beyond its own, the gateway first asks the nodes which maps they hold, and waits until it has heard of the newest one's step. If it hears no rank, any later map may be due, so it raises `Incomplete`.
Waiting for the asked step was rejected, since a time far ahead is the way to ask for the newest map.

A map that found no room on any node was [bug 1953](bug-1953-unheard-loss-gives-the-map-before.md).

**Tests.** In `tests/tracks/test_interim_maps.py`, the new connection's and the cut-off gateway's.
