# Bug 1864: A second backup to one file lost maps that the first had

State: fixed

A model found it with a small store. The second backup exited with 0, and its map of step 30 was gone.

**Cause.** A run drops a map by writing a newer note under its name, and so does a map that takes its place after 1,024 multiples. The backup took those notes.

**Fix.** It then copies each such map from the earlier file under a key of its own. Readers find maps by their steps, so they need no change. Refusing the newer notes instead would have kept out the maps that reuse a place.

**Test.** `tests/tracks/test_many_maps.py` takes six backups of a full store, and of a short ring of places. It failed before.

**Cost.** A routine backup keeps growing with maps, as it does with records.
