# Bug 1621: a new client could not read the stored maps of a deleted mesh

State: fixed

A model found it with `kept`, which raised `NoSuchObject`, though `livesteer.open` read the same map.

**Cause.** The client looked the mesh up among the live objects.

**Fix.** As `tracked` does, it falls back on the description of the mesh that comes with the map.

**What failed, and what is left.** The first fix covered only tracks, and the finder's script still failed for a record's window. That now comes with the description too.

**Test.** `tests/client/test_gone_and_mixed_meshes.py`.

**Cost.** None.
