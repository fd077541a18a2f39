# Bug 397: `checkpoint()` raised where no thread could start, and nothing was saved

State: fixed

Found by a model, testing a solver that saves in an `atexit` function on Python 3.12.2.

**Cause.** Rank 0 looks in the run's folder for a takeover on a thread, in case the folder hangs.

**Fix.** If no thread starts, it looks itself. Not looking would let an old job replace the live one's checkpoint.

**Cost.** With no thread, a run's folder that hangs holds up `checkpoint()`, and a `close()` that no gateway answers.

**Test.** `tests/rank/log/test_closings.py`. Its `no_threads` case, which works on any Python, failed before and passes.
