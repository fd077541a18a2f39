# Bug 1621: a new client could not read the stored maps of a deleted mesh

State: fixed

A model found it with `kept`, which raised `NoSuchObject`, though `livesteer.open` read the same map.

**Cause.** The client looked the mesh up among the live objects.

**Fix.** As `tracked` does, it falls back on the description of the mesh that comes with a track's map.

**What failed, and what is left.** A record's window has no such description, so `kept` still refuses that, and names the calls that can read it.

**Test.** `tests/client/test_gone_and_mixed_meshes.py`.

**Cost.** None.
