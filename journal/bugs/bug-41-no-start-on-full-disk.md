# Bug 41: a gateway couldn't start while the log's disk was full

State: fixed

A model that tested the operator's tools found it. A gateway that had ended cleanly never came back on a full disk, so queries stopped too.

Even reading the log began by writing the `-owner` and `-wal` files.

When that fails for want of room, a read now goes the way that an export does, which writes nothing there. Each command tries to open
the log for writing again, so it gets `unavailable` until there is room.

`test_a_log_opens_on_a_full_disk_and_takes_commands_once_there_is_room` in `tests/log/test_losses.py` failed without the fix.
