# Bug 1526: two trials that started together shared MPICH's memory

State: fixed

A model saw it once, in the last check with seed 903. It is a fault of the harness, and release cdf9a99a has it too.

**How.** The lending solver's ranks died in `MPI_Init` with "Out of memory", with 120 GB free. The trial reported that the run never began.

**Cause.** MPICH names a job's file in `/dev/shm` by its launcher's pid, the host's name and the second. Each site has pids of its own, which all begin alike. Three sites that launched in one second gave their jobs the same name. That this was the failed run's cause is inferred: its three jobs left only two sets of files.

**Fix.** A site first skips up to 2,000 pids, at random. The three names then differed. No limit, load or seed has changed.

**Cost.** Up to about a second at a site's start, on a busy host. Two sites can still meet, about once in 2,000 times that they launch in the same second.

**Test.** `tests/faults/test_site.py` starts four sites. Without the fix, their jobs all get one pid.
