# Keeping CI short

CI should take under 15 minutes on two cores. Each row is `time taskset -c 29,30 .ci/run` in a fresh clone, on a 32-core virtual machine at a load of about 20.
A fixed Python loop took 2.7 ms there at best, and 5.0 to 5.7 on average, so **these are at about half of the machine's speed**. It was not timed on a quiet one.

| Commit | Minutes | CPU minutes | Result |
|---|---|---|---|
| e18f726 | 20.7 | 38.8 | One failure, from [a costly view's debt](grant.md) |
| bdf7d1f, with all but the last of the changes below | 20.4 | 38.2 | Five errors, from a `tarfile` option that Python 3.11.2 lacks |
| 9f3387c | 16.3 | 30.2 | All 2,563 passed |

The last two differ by little that should matter. Other tests ran on a third core during the first two runs only, and the host's speed varies, so one run says little about any change.

Installing and the linters take two minutes, and the cores are idle for under 2% of the run. Of the first run's 2,300 CPU seconds, pytest's workers
took 800, mostly in the simulator. Starting Saltmarsh took 185, its ranks 260, supervisors' imports 155, gateways 100, etcd 90 and Chromium 80. So no one thing holds it.

| Change | What it gains by itself |
|---|---|
| Debian's Python in place of pyenv's, where there is one | 7 and 16% of six simulator trials, in two pairs of runs |
| `python -m saltmarsh` keeps Numba from loading SciPy | 0.19 s of each start's 1.08, in about 200 starts |
| A simulated rank searches 200 places for its arrays, not 3,000, and the scheduler has no context manager | They were 16% and 5% of a profile of the races |
| Tests marked `thorough` are left to `make test` | About 60 s, by their durations |
| More of those marks, after the last run | About 35 s, likewise |

No fault test is marked. The marks are on the benchmark's long runs, Saltmarsh's own largest cases, the Slurm and notebook examples, and variants of tests that CI runs.

Compiling Saltmarsh without optimisation in the check of the install saved 3 s of 13, but Numba then could not cache it. It was dropped.

The temporary folder peaked at 1.1 GB, and held 8 kB after a run that passed. The clone with its environment takes 2.1 GB.
