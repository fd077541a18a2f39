# Bug 803: killing `livesteer run` cuts a slow save short

State: fixed

Listed by a model, reading release cdf9a99a. The ranks get SIGTERM, and SIGKILL 3 s later. Under a signal to the whole job, the user's own `mpiexec` may also repeat SIGTERM.

**Cause.** With `run` gone, its supervisor clears up, and holds the folder until it has.

**Fix.** They get 60 s, which is twice Slurm's default. Two minutes was tried first, and failed the test that a rank which ignores SIGTERM is ended in that time.

**Why there is a limit.** A rank that saves and one that hangs look alike, and with `run` gone nobody is left to end the second. A launcher's own signals are out of reach too, and `--ranks` avoids them.

**Test.** `test_a_slow_save_outlasts_a_kill_of_run`, in `tests/launch/test_statuses.py`.

**Cost.** Hung ranks hold the folder for up to a minute after `run` is killed.
