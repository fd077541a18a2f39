# Bug 328: without shared locks, a gateway that paused as it closed deleted the next owner's `-wal` file

State: fixed

A model noted it while reading, and another reproduced it. An acked command was lost, and the marks then refused the log.

**Cause.** To leave one file, SQLite deletes the `-wal` file by its name. No check just before that can outlast a pause.

**Fix.** Closing moves the log to a new file as a takeover does, by renames through a folder that the next owner deletes. SQLite then sees that its file has moved, and deletes nothing.

**Cost.** Each clean close, and each export, copies the log once. With no room for that it closes as before. That case, and closing the file after a disk error, still have the window.

**Test.** `test_a_gateway_that_pauses_as_it_closes_cannot_harm_the_next_ones_log`, in `tests/log/test_losses.py`. Its last case failed before, and passes. The pause is patched in, and real NFS was not tried.
