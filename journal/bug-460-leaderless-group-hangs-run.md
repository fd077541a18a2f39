# Bug 460: `run` never ends if its script leaves a rank in a group whose leader has gone

State: fixed

Found by a model, trying to break the launcher's turns.

**Cause.** `family.abandoned` takes such a group for one that `timeout` has told, and waits for a rank that had no signal. It came with the turns.

**Fix.** That guess was removed, with the count of ranks that it needed.

**Cost.** [Bug 361](bug-361-second-sigterm-after-inner-timeout.md) is open again for ranks.

**Test.** `test_a_rank_that_an_untimed_script_leaves_behind_is_told` in `tests/found/test_what_turns_cost_a_solver.py` failed before, and passes.
