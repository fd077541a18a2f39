# Bug 1858: A branch that was made straight after a save lacked kept maps

State: fixed

A model found it in 8 of 10 branches, each of which lacked up to ten maps for good.

**Cause.** Those maps still waited on the nodes when the gateway wrote the backup.

**Fix.** A gateway first stores what waits on the nodes. It does so for `livesteer backup` and `livesteer branch` too.

**Test.** `tests/tracks/test_many_maps.py` takes a backup from a gateway that has stored no map by itself. It failed before.

**Cost.** A backup can take 3 s longer, or 30 s through a connection, if the gateway has a backlog. Maps that it can't store in that time are named as lost when they are read.
