# Bug 502: after SIGTERM, `timeout -k` under a trap killed a saving solver before its limit

State: fixed

Found by a model, trying to break the undoing of the launcher's [turns](../launch-turns.md). A script with a trap on TERM runs `timeout -k 30 1h solver`, and `livesteer run` gets SIGTERM. After 30 s the solver was killed in mid-save.

**Cause.** The undoing brought back the fix of [bug 412](bug-412-timed-background-solver-told-twice.md), which tells such a solver through its `timeout`. Any signal starts the clock of `-k`.

Without `-k`, `timeout`'s own two signals cut 4 saves of 16 short.

**A failed attempt** told every solver behind `timeout -k` directly. In a background pipeline it then got the trap's signal too, and 6 saves of 6 were lost.

**Fix.** The launcher goes through `timeout` only if that may be a background job: it has an input of its own, or the reader of its output shows the signs of `&`. Seven such scripts then saved 8 times of 8.

**Cost.** A foreground `timeout` with an input of its own is still gone through, and a lone one in the background under `set -m` no longer is. Those belong to bugs 412 and 390.

**Test.** `test_a_time_limit_that_has_not_run_out_kills_no_solver` and `test_a_background_pipeline_with_a_time_to_kill_is_told_once`, in `tests/found/test_scripts_that_feed_or_time_their_solver.py`. Each failed before its fix.
