# Bug 141: a stalled run with no `agree` named no node

State: fixed

Found by a model, testing queries: `holding_up` was empty in four hangs of four.

**Cause.** A rank counted as waiting from the start of a background ballot, so the one that hung in its own code seemed to wait like the rest.

**Fix.** It counts as waiting only while it blocks for the ballot's end.

**Test.** `test_whatever_the_solvers_arrays_and_whenever_it_hangs` in `tests/races/test_hung_runs.py`. The script passes. The fix costs nothing.
