# Bug 1097: a command applied before a step that its sender had read from a record

State: fixed

Found by a model, testing this release's first fixes; release cdf9a99a has it too. A client had read step 402 with `series`. The run was resumed from step 50, and its next command applied at step 54, where after a query it gets `Resumed`.

**Cause.** A client counted only the replies of queries as seen.

**Fix.** It counts a recorded reply, the newest row of a series, and the newest step in a list of alarms.

**The fix caused a bug.** A model, testing it, read the past after a resume. The new attempt's lower step replaced the one that had been seen, and the next command was taken. The past now only raises that step, as `tests/past/test_what_ifs.py` shows.

**Test.** `test_a_step_that_was_read_from_a_record_has_been_seen`, in `tests/races/test_fences.py`.

**Cost.** That client's next query waits for a step that is no older.
