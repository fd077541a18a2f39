# Bug 226: on a slow file system, a gateway let nobody log in

State: fixed

Found by a model, testing the fix of [bug 195](bug-195-folder-stall-freezes-gateway.md), which caused it. Forty tokens took over a quarter of a second to read.

**Cause.** A reading that came late was thrown away, so each one started from nothing and was late too.

**Fix.** The thread keeps what it has read, and the next refresh takes that. A sweep now waits only 20 ms.

**Test.** `tests/front/test_token_folders.py`, which needs root and bindfs.

**Cost.** None.
