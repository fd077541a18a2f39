# Bug 357: a run with very large declarations was never shown

State: fixed

A model found it while following a lead, that no step is shown for 40 s. With 250 parameters that each had a default of 16,384 numbers, every query timed out. Only the gateway's log said why.

**Cause.** The list of objects travels in one message, and a link is dropped for one over 64 MiB.

**Fix.** When the ranks of a steered run compare declarations, all raise `UsageError` if those take over 60 MiB. A run with 58 MiB still answers. Leaving some objects out of the list would have told clients that they don't exist.

**Test.** `tests/races/test_objects.py`, which failed before.

**Cost.** Such a run used to go on, with no steering, and now stops at the error.

We had guessed that the budget was repaying the time spent on declaring. It wasn't: 50,000 parameters, 100 such arrays, or 1,000 meshes, declared at the start or in mid-run, delayed replies by under 3 s. The first reply took 12 s with 3,000 meshes on two ranks, and we didn't look for where that went.
