# Bug 499: a cyclic solver's resume still drops an acked write, with no refusal

State: not reached

Found by a model, trying to break the fix of [bug 495](bug-495-cycle-loses-a-command-on-a-resume.md). The solver died in its third cycle, a write was acked, and the resume ended it as `deleted`. Release 8e7a9b2 applies it.

**Cause.** The refusal looks for undecided commands among the entries that the attempt starts with. But `LogClient._fetch_saved` keeps only those with saved steps, and the others come later, through the agents. So only a waiting action can cause it.

**Test.** `tests/found/test_write_to_a_dead_cycle.py`, which is expected to fail. It accepts either the write or a refusal.
