# Bug 127: a full log disk, or a killed supervisor, killed the solver

State: fixed

Found by a model, testing the operator's tools. The second half was already admitted in [launch-supervisor](../launch-supervisor.md).

**Cause.** The solver printed to a file beside the log, and was a child of the roles' supervisor, set to die with it.

**Fix.** It is a child of the launcher, and prints to a pipe: see [launch-ending](../launch-ending.md). The launcher replaces a supervisor that has died,
and starts its roles again. Saving which run to resume is tried again if the disk is full, where it used to raise.

**Tests.** In `tests/system/test_ending.py`: `test_a_full_disk_under_the_runs_folder_does_not_end_the_solver` and
`test_a_killed_supervisor_is_replaced_and_the_solver_runs_on`.

**Cost.** None seen. Killing `livesteer run` itself still ends the solver, with 3 s between SIGTERM and SIGKILL.
