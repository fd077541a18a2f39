# Bug 2502: a script that doesn't close `livesteer.open` prints tracebacks as it exits

State: open

A model found it, testing release 0.3.0, in five runs of five. The script's answers are right, and its status is 0. It still shows since [the like fault of live connections](bug-1923-client-crashes-at-exit.md) was fixed.

**Cause.** By reading, the reader's thread is not stopped at exit, so the main thread finalizes that thread's SQLite connection, which raises `ProgrammingError`.

**Fix.** None has been tried. A `with` block or `close()` avoids it.

**Test.** One case of `test_a_script_that_has_read_an_ended_run_exits_quietly`, in `tests/ended/test_open.py`, is expected to fail.
