# Bug 803: killing `livesteer run` cuts a slow save short

State: open

Listed by a model, reading release cdf9a99a. The ranks get SIGTERM, and SIGKILL 3 s later. Under a signal to the whole job, the user's own `mpiexec` may also repeat SIGTERM.

**Cause.** With `run` gone, its supervisor clears up, and holds the folder until it has.

**Fix.** None was built. Waiting for the ranks would leave hung ones holding the folder for ever, with nobody to end them. A launcher's own second signal is out of reach, and `--ranks` avoids it.

**Test.** `test_a_slow_save_outlasts_a_kill_of_run`, in `tests/launch/test_statuses.py`, is expected to fail.

**Cost.** None.
