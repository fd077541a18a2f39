# Bug 502: after SIGTERM, `timeout -k` under a trap killed a saving solver before its limit

State: fixed

Found by a model, trying to break the undoing of the launcher's [turns](launch-turns.md). A script with a trap on TERM runs `timeout -k 30 1h solver`, and `livesteer run` gets SIGTERM. After 30 s the solver was killed in mid-save.

**Cause.** The undoing brought back the fix of [bug 412](bug-412-timed-background-solver-told-twice.md), which tells such a solver through its `timeout`. Any signal starts the clock of `-k`.

**Fix.** A solver behind `timeout -k` is told directly.

**Cost.** If that `timeout` is in the background and a trap signals it too, the solver is told twice, as in bug 412.

**Test.** `test_a_time_limit_that_has_not_run_out_kills_no_solver` in `tests/found/test_scripts_that_feed_or_time_their_solver.py` failed before, and passes. So does the finder's script.
