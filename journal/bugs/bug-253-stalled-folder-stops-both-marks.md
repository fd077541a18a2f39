# Bug 253: a stalled run folder also stopped the mark beside the log

State: fixed

A model suspected it from reading, and a test then showed it. One thread wrote both marks, so while the run's folder hung, acks went on with no mark at all.

Each mark now has its own threads. `test_a_stalled_run_folder_does_not_stop_the_mark_beside_the_log` in `tests/log/test_losses.py` timed out before.

Cost: an ack on SQLite waits for one more thread. I did not time that.
