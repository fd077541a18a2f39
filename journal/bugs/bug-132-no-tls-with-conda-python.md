# Bug 132: with conda-forge's Python there was no TLS, and starts could hang

State: fixed

Found by a model, testing solvers. `https://` was reset, and in 4 of 111 local starts a node was never seen, with nothing logged.

**Cause.** Those builds have no `os.memfd_create`, in which keys are loaded. The `AttributeError` also ended the task that keeps an
agent's link. That task is held and never awaited, so asyncio never reported it.

**Fix.** `memfd_create` is called in the C library. Of all the names that the source uses from `os`, `fcntl`, `socket`, `mmap`,
`signal`, `select`, `resource`, `time`, `errno` and `ssl`, it was the only one that conda-forge's Python 3.12 lacked. Tasks that a
role can't do without run under `keep_running`, which logs an error and starts them again. The agent's timers are set again whatever their work raises.

**Tests.** The last two of `tests/wire/test_secure.py`, and `tests/races/test_loops.py`. The script passes. On conda-forge's own Python 3.12.15, so do that script and the scatters between hosts of `tests/system/hosts/`. The fix costs nothing.
