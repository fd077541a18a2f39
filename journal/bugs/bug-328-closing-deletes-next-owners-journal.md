# Bug 328: without shared locks, a gateway that paused as it closed deleted the next owner's `-wal` file

State: fixed

A gateway that can't keep SQLite from deleting the file now says so in the `-owner` file, and nobody takes over from it until it is known to have ended:
by its lock or its process id on the same machine, or else by the user's deleting that file. Refusing to open the log where there are no locks was weighed. It would stop runs that never
fail over, and miss Lustre's `localflock`, whose locks succeed but aren't shared. The last two tests of `tests/log/test_losses.py` patch the function away; no such build was run. The rest of this page is from before that.

A model noted it while reading, and another reproduced it. An acked command was lost, and the marks then refused the log.

**Cause.** To leave one file, SQLite deletes the `-wal` file by its name. No check just before that can outlast a pause.

**Fix.** Closing moves the log to a new file as a takeover does, by renames through a folder that the next owner deletes. SQLite then sees that its file has moved, and deletes nothing.

**Cost.** Each clean close, and each export, copies the log once.

**With no room for the copy** it closed as before, and the test lost an acked command there too. It now writes one page and interrupts SQLite, whose closing then fails to fold and deletes nothing.
It marks the log's header as closed, and renames the `-wal` file through that folder. Never closing was weighed, but the lock would keep the same process from opening the log again.

**After a disk error** SQLite still closed the file itself, so a pause and a takeover inside that one call did the same harm. Each connection now has `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE`.
I had thought that Python 3.11 can't set it, but `ctypes` can. Trying to break this showed that closing had also thrown away a write whose sync had failed, which must not be read back as durable.
So the gateway now empties the file itself, through its descriptor, which can't be the next owner's.

**What stays.** A build of Python 3.11 that hides SQLite's functions keeps the earlier behaviour, and doesn't say so. The tests ran on Debian's 3.11, and only that call was tried on 3.12.

**Test.** `test_a_gateway_that_pauses_as_it_closes_cannot_harm_the_next_ones_log`, in `tests/log/test_losses.py`. Its third and fifth cases failed before their fixes, and pass. The pause is patched in, and real NFS was not tried.
`test_sqlite_never_deletes_the_wal_file_by_its_name_after_a_disk_error`, in the same file, failed before the last fix. Its case with the functions hidden by a patch is expected to fail.
