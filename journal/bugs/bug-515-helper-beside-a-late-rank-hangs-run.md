# Bug 515: `run` doesn't end if a timed wrapper leaves both a rank and a helper behind

State: fixed. Scripts now go outside `livesteer run`: see [the rule](../launch-signals.md). The rest of this page is about the earlier design.

Found by a model, trying to break the fix of [bug 509](bug-509-timed-wrappers-helper-hangs-run.md). A wrapper under `timeout` starts `tail -f` and its solver in the background, and ends before the solver has.
The solver saves and exits, but `run` waits until it is signalled. Release 8e7a9b2 ended, and cut the save short.

**Cause.** The fix of [bug 361](bug-361-second-sigterm-after-inner-timeout.md) waits for that `timeout`'s whole group.

**Weighed, and not built.** Waiting only for the rank would signal the rest of the group again where the time has run out, such as a compressor of its output. A lost save is worse than this wait.

**Test.** The second test in `tests/found/test_helper_in_a_timed_wrapper.py` is expected to fail.
