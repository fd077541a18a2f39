# Bug 233: a slow reader of `livesteer run` silently lost output

State: fixed

Found by a model, testing the fix of [bug 127](bug-127-steering-kills-the-solver.md), which caused it.

**Cause.** A backlog over 64 MiB was dropped. That was meant for a hung disk, but `| gzip` can be as far behind.

**Fix.** Beyond 16 MiB the backlog waits in a temporary file. Making the solver wait would be simpler, but the release didn't, and a hung disk must not stop it.

**Test.** `test_a_slow_reader_gets_all_of_the_output`, in `tests/found/test_run_signals_once_and_keeps_output.py`.

**Cost.** Room in the temporary folder while a reader lags. If that is full too, output is lost.
