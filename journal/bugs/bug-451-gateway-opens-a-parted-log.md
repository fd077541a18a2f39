# Bug 451: a gateway opened a log that had been copied without its `-wal` file and its marks

State: fixed

The fix of [bug 416](bug-416-parted-folder-exports-short.md) left it, and a model reproduced it. The acked commands in that file were gone with no error.

**Cause.** It was allowed on purpose: deleting the marks is how an operator gives commands up, and such a copy looks the same.

**Fix.** Giving up has a sign of its own, an empty `-wal` file, which no careless copy makes. Without it the gateway refuses the log, with the same check and words as replays and exports.
A log with no tables yet has never taken a command, and is let through.

**Cost.** An operator who has lost the `-wal` file meets two refusals in turn, for the marks and for this.

**Test.** `test_a_gateway_refuses_a_parted_copy_until_the_operator_gives_its_commands_up`, in `tests/log/test_operating_copies.py`. It failed before.
