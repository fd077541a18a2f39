# Bug 2502: a script that doesn't close `livesteer.open` prints tracebacks as it exits

State: fixed

A model found it, testing release 0.3.0, in five runs of five. The script's answers are right, and its status is 0. It still showed after [the like fault of live connections](bug-1923-client-crashes-at-exit.md) was fixed.

**Cause.** By reading, the reader's thread is not stopped at exit, so the main thread finalizes that thread's SQLite connection, which raises `ProgrammingError`.

**Fix.** The connections that only read may be closed by any thread. The reader's own is idle by then.

**Test.** One case of `test_a_script_that_has_read_an_ended_run_exits_quietly`, in `tests/ended/test_open.py`, failed without it.
