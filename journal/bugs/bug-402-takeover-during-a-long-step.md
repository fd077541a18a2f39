# Bug 402: with an agent down, a second job took over one that was only in a long step

State: fixed

Found by a model, checking clients' records under faults.

**Cause.** If some ranks couldn't be heard, any stall counted as the job's death.

**Fix.** It doesn't while a rank that can be heard is at work. If all of those only wait for the unheard, nothing tells that from a lost machine, and the new job takes over as the manual says.

**Cost.** Ranks that spin in the solver's own MPI calls after a machine is lost look busy. They must be ended before a resume.

**Test.** `tests/rank/log/test_takeover.py`, which its finder saw fail.
