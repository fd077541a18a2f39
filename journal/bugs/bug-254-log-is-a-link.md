# Bug 254: a SQLite log that was a symbolic link stopped the gateway

State: fixed

A model saw it, testing the stores. The gateway blamed the disk and its free space.

SQLite keeps the `-wal` file beside a link's target, and the store looked for it beside the link. The store now follows the link first, so the `-owner` file
and a takeover's new file are beside the target too, and the link stays.

`test_a_log_may_be_a_symbolic_link` in `tests/log/test_losses.py` failed before. No cost.
