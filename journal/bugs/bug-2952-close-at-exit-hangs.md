# Bug 2952: a solver that closed in its `__del__` hung as Python exited

State: fixed

A model found it, checking [that a dropped rank is collected](bug-1632-a-dropped-rank-is-never-collected.md). The job never ended.

**Cause.** Such a `__del__` runs while Python 3.11 is being finalised. A new thread dies at once then, and `Thread.start()` waits for it for ever. Closing starts one to look for a take-over.

**What failed.** We first did that work without a thread. Closing then raised `NameError`, since Python had emptied its table of modules and a message's decoder could not be built. No list of such needs would stay complete.

**Fix.** While Python is being finalised, `close()` warns that it has come too late, and returns. The run ends as one that was never closed, which a resume completes. A `close()` in the program, or in a `__del__` that runs earlier, works as before.

**Test.** `tests/system/test_exits.py`, whose solver hung before.

**Cost.** None.
