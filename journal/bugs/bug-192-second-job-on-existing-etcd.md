# Bug 192: with an existing etcd, a second job for a live run was let in

State: fixed

A model that tested the operator's tools found it. `init --resume` moved a running run to other addresses. The second job fenced the first off, and got its clients' commands.

`init` asked whether the old gateway still ran only if SQLite's `-owner` file existed, which a log on etcd never has.

It now asks every gateway whose address would change, for etcd too.

The tester's `test_a_second_job_for_a_live_run_is_refused`, in `tests/log/test_operating_existing_etcd.py`, was an expected failure, and passes now.

Cost: moving a run on etcd waits up to 2 s for each old gateway whose machine is silent.
