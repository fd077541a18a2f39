# Bug 346: behind `timeout`, a script's solver got SIGTERM twice

State: fixed

Found by a model, testing launchers. `timeout` was the outermost handler. It signalled its whole group and ended with the script, and the solver was then taken for one that had been passed over.

**Fix.** `timeout` is passed over, like `mpiexec`. When its own limit ends the command, all count as told. One inside a script is [bug 361](bug-361-second-sigterm-after-inner-timeout.md).

**Tests.** Two in `tests/found/test_scripts_behind_timeout_or_a_fifo.py`. Its finder saw the first fail.
