# Bug 9: a gateway on an old log deleted acked commands' arrays

State: fixed

A model that tested the operator's tools found it. A gateway was started once on an older copy of its log. Within 5 s it swept away
every array over 20 minutes old that this copy didn't name, so the newest copy could no longer be resumed or replayed.

The sweep took "not in the log" for "never logged", which is true only of the newest log, and a gateway can't always know that it has that.

A gateway now sweeps only files that its own process brought into being. Those can be named only by the log that it has open.
I weighed a flag on each logged array, but the flag follows the ack, and arrays of earlier releases have none.

`tests/bulk/test_blob_store.py` failed without the fix and passes with it.

Cost: an upload that no command names, and whose gateway ends within 20 minutes, stays on disk and counts towards the quota.
