# Bug 123: between machines, one scatter stalled commands and left agents spinning

State: fixed

Found by a model, with six agents in network namespaces. A 180 KB scatter took 10.4 s, and agents then used a third of a
core for good.

**Cause.** An agent served each child from a duplicate of one descriptor, and duplicates share a file position. Over TLS
Python's `sendfile` reads the file, and doesn't seek for offset 0. So the second child got the wrong bytes or none, and
with none the loop never advanced. No test had TLS between enough nodes for one to have two children.

**Fix.** Blocks are read with `pread`, which has no position. Nothing else used `sendfile`.

**Tests.** `tests/bulk/test_blob_file.py` serves two children in turn. `tests/system/hosts/` runs a gateway, two stations and six
agents on seven hosts in network namespaces, with scatters, gathers and cut links. The script passes.

**Cost.** On one machine a relayed array is now copied once more. Between machines it always was.
