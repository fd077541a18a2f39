# Bug 237: after a skip that changed the timestep, outcomes kept the earlier attempt's model time

State: fixed

Found by a model, trying to break the fixes of resumes. The history said 367 for 100.

**Cause.** Only a new status or step counted as a difference, and ranks were not given the saved times.

**Fix.** In a run with skips they are, and a time that differs by over a millionth is a revision. The comparison waits for `publish` if `apply` has no time, and
uses the least of the ranks' clocks, so that all of them number the revisions alike.

**Test.** `test_the_history_has_the_model_times_that_commands_have_after_a_skip`, in `tests/rank/log/test_closings.py`. Its finder saw it fail, and it passes now.

**Cost.** Such a skip revises every later command, and the gateways keep revisions in memory. Catching up takes one more reduction for each batch.
