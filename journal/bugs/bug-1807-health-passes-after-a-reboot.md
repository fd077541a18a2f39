# Bug 1807: the health check passed for a dead run, and the status for lost records

State: fixed

A model found both in release 0.3.0. After the solver, the roles and shared memory were lost, restarted roles said `waiting`, and both checks exited with 0. With a full disk, the status listed records that could not be kept, and exited with 0.

**Cause.** With no ranks, the gateway took the run for a new one. And the troubles of records, tracks and alarms were added to `problems`, but not to `needs_person`.

**Fix.** If the log shows an attempt that began and never closed, and no node has its ranks, the run needs a person and is unserved. The state is still `waiting`. The monitors' troubles need a person too.
The log can't show a first attempt that has applied no command and listed no checkpoint, so that one still passes.

**Test.** `tests/launch/test_health_after_a_reboot.py`, and an assertion in `tests/past/test_records.py`, failed before.

**Cost.** The check fails between a crash and its resume, as it did where shared memory survived.
