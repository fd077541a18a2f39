# Bug 21: without shared locks, a gateway that woke overwrote the live log

State: fixed

A model that tested the operator's tools found it, on a mount that keeps its locks to itself. Gateway B paused while it took a log over.
C took it over and acked five commands. B woke, renamed its old copy over the log, and deleted C's `-wal` file.

B acted on the files by name. Another look at the `-owner` file would not help, since B can pause after any look.

Each of B's changes is now a rename out of its `.takeover-` folder, or into it, and every new owner deletes such folders before it
reads the log. B makes its folder first and checks that it is the owner next, so either it sees C, or C sees the folder.

`test_a_gateway_that_pauses_in_its_takeover_cannot_harm_the_next_ones_log` in `tests/log/test_losses.py` pauses B before its copy, its
rename and its removal of the `-wal` file. All three failed without the fix. No real NFS was at hand.

The same mistake is in SQLite's own closing, which deletes the `-wal` file by name. The gateway now folds that file first, and checks its
ownership after that slow part. A pause in the few system calls that remain, lasting through another machine's takeover, can still delete the
new owner's file. That gateway then stops acking, and the [marks](../log-marks.md) refuse the log.
