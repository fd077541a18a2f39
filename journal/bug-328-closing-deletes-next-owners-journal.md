# Bug 328: without shared locks, a gateway that paused as it closed deleted the next owner's `-wal` file

State: partly fixed

A model noted it while reading, and another reproduced it. An acked command was lost, and the marks then refused the log.

**Cause.** To leave one file, SQLite deletes the `-wal` file by its name. No check just before that can outlast a pause.

**Fix.** Closing moves the log to a new file as a takeover does, by renames through a folder that the next owner deletes. SQLite then sees that its file has moved, and deletes nothing.

**Cost.** Each clean close, and each export, copies the log once.

**With no room for the copy** it closed as before, and the test lost an acked command there too. It now writes one page and interrupts SQLite, whose closing then fails to fold and deletes nothing.
It marks the log's header as closed, and renames the `-wal` file through that folder. Never closing was weighed, but the lock would keep the same process from opening the log again.

**What is left.** After a disk error, or with no room for one page and a folder, SQLite closes the file itself. It deletes nothing if the log has moved, so the pause and the takeover must both fall inside that one call.
No test can pause there, and it was not seen. The marks would refuse the log. The cure is `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE`, which Python 3.11 can't set.

**Test.** `test_a_gateway_that_pauses_as_it_closes_cannot_harm_the_next_ones_log`, in `tests/log/test_losses.py`. Its third and fifth cases failed before their fixes, and pass. The pause is patched in, and real NFS was not tried.
