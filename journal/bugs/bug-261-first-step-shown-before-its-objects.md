# Bug 261: a client that waited for a run's first step could be told that the run has no objects

State: fixed

Found by a model, trying to reproduce [bug 148](bug-148-set-up-fails-among-many-starts.md): 1 of 192 runs that were started 24 at a time raised `NoSuchObject`.

**Cause.** A rank finished its frame, and only then wrote its list of objects. An agent whose timer came between the two reported a step with an empty list.

**Fix.** The list is written first.

**Test.** `tests/system/test_first_step.py` holds the rank at that point. It failed before, and passes now.

**Cost.** None.
