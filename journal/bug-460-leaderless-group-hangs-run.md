# Bug 460: `run` never ends if its script leaves a rank in a group whose leader has gone

State: not reached

Found by a model, trying to break the launcher's turns.

**Cause.** `family.abandoned` takes such a group for one that `timeout` has told, and waits for a rank that had no signal. It came with the turns.

**Test.** `tests/found/test_what_turns_cost_a_solver.py` has a case that is expected to fail.
