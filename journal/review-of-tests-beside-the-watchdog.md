# Are the tests that changed beside the watchdog as strict?

A model that wrote none of these changes reviewed them, by reading.

| Change | Verdict |
|---|---|
| `faults/injuries.freeze` uses `LocalCluster.stop` | As strict. The same process is stopped for the same block, and no check changed |
| `LocalCluster.signal` spares a stopped role | As strict. It keeps each older fault as long as it was. These tests therefore say nothing about the watchdog, which has its own |
| `test_demo.py` waits for the stopped station's restart | The old check, that it is never restarted, is the behaviour that was changed on purpose. The new one is as exact. The command before it must still apply, but on a slow machine the restart may now help it. The simulator's tests of a frozen station have no such help |
| `_check_told` in `program_trial.py` | Its last change is stricter than the one before: a retried cancel may become only `applied`, where it could become anything. Both allow more than the check did before cancels were retried, but only after a skip, with `revised` set and the step unchanged |

## Other tests that stop a role

Every use of SIGSTOP, `suspend` and `stop` in `tests`, `faults` and `bench` was listed. Most stop a rank, a role with no supervisor, or a simulated process, or go through `LocalCluster.signal`.
A stage's freeze lasts 3 s, which is too short for four looks. Two tests stopped a supervised process directly, for no bounded time, so a restart could have passed for the failover that they test:

- `test_an_upload_leaves_a_gateway_that_pauses` now stops its gateway through the cluster. Its last SIGCONT could also have failed, on a process that was gone.
- `test_closing_applies_what_only_a_frozen_gateways_log_file_has[member]` now has the member spared before it stops its etcd. The keeper runs on, as before.

No check, limit or seed changed. `test_the_demo_ends_all_that_it_started` stops an agent too, but signals the demo at once, and a supervisor that is ending takes no looks.
