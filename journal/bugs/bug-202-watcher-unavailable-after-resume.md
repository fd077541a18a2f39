# Bug 202: after a resume, a client that only watched got `Unavailable` for the whole catch-up

State: fixed

Found by a model, checking a record of clients' requests under faults. It is [bug 201](bug-201-watcher-waits-for-catch-up.md), found a second time in the same
minutes, and has that cause and fix. Its own test, `test_a_watcher_is_served_while_a_resumed_run_catches_up` in `tests/client/test_watching.py`,
failed before and passes now.
