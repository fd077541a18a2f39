# Bug 418: `init --resume` moved a run whose gateway was running with `--data`

State: fixed

A model, testing the operator's tools, read it in the code.

**Cause.** It asked a SQLite run's old gateway only if the log's `-owner` file was in the default place.

**Fix.** It always asks at the old address. That costs a name look-up and up to 2 s, if the old host is silent.

**Test.** `test_a_run_does_not_move_while_a_gateway_with_its_own_disk_is_running`, in `tests/log/test_operating_copies.py`.
