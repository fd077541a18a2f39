# Bug 460: `run` never ends if its script leaves a rank in a group whose leader has gone

State: fixed

Found by a model, trying to break the launcher's turns.

**Cause.** `family.abandoned` takes such a group for one that `timeout` has told, and waits for a rank that had no signal. It came with the turns.

**Fix.** The launcher waits only for a group that it has seen a `timeout` lead.

**Cost.** It still waits for a rank that a timed wrapper leaves behind. Removing the guess altogether was tried first, and let [bug 361](bug-361-second-sigterm-after-inner-timeout.md) cut ranks' saves short again.

**Test.** `test_a_rank_that_an_untimed_script_leaves_behind_is_told` in `tests/found/test_what_turns_cost_a_solver.py` failed before, and passes.
