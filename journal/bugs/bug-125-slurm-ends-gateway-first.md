# Bug 125: Slurm ended the gateway before the solver closed, and the replay was silently wrong

State: fixed

Found by a model, testing the operator's tools. A command acked in a cancelled job's last step applied, but its step was never saved.

**Cause.** Slurm signals the whole job, and the roles obeyed at once.

**Fix.** A supervised role serves on after SIGTERM while the simulation needs it. [launch-ending](../launch-ending.md) has the design, and the
version that failed. On Slurm 22.05.8, a command sent just before `scancel` was confirmed, the solver saved, and the roles ended cleanly after it.

**Test.** `test_when_a_whole_job_is_signalled_the_roles_outlast_the_solver`, in `tests/system/test_ending.py`.

**Cost.** SIGTERM to a supervised role of a live run takes up to 25 s.

**The replay's half.** Steps can go unsaved in other ways, as a model showed with an etcd at its quota, and the replay still left those commands out
in silence. It now warns, and its `close()` raises if it has reached the step that the first of them was logged after. Raising at `attach`, or at that
step, would stop the replay of a crashed run before the crash that it is meant to show. Logs of earlier releases lack that step, and get only the
warning. `test_a_replay_of_a_log_at_its_quota_is_right_or_refused`, in `tests/log/test_operating_existing_etcd.py`, failed before and passes now.
A replay is now also refused where the run in fact never applied them, since the log can't tell; `skip` says so.
