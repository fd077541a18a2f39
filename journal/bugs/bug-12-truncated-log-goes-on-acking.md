# Bug 12: a gateway went on acking into a truncated log

State: fixed

A model that tested commands found it. The live log was cut to 2 KiB, or had zeros written in its middle or in its `-wal` file's. The next
command was acked, in a log that nothing could read.

The gateway compared only inodes, the log's header and the end of the `-wal` file.

It now compares the log's size too, and keeps a running CRC of the `-wal` file. When a file's time has changed without its doing, it looks
closer: it checks that CRC, or drops SQLite's cache and reads every record. So `touch` is still harmless. The CRC is also checked before
each fold, which would copy bad pages into the log. Once SQLite has called the log malformed, the gateway no longer reconnects and goes on.

`test_a_live_log_that_is_harmed_in_the_middle_acks_nothing_more` in `tests/log/test_losses.py` failed in all three ways without the fix.

Decay that changes no time is found at the next opening or export, not before the next ack. Finding it sooner means reading the whole log for each ack.
