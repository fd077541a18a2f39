# Bug 361: a solver got a second SIGTERM if its job script ended after an inner `timeout`

State: partly fixed

Found by a model, trying to break the fix of bug 346. A job script runs `timeout 1h wrapper.sh`, and the wrapper runs the solver without `exec`. At the limit the wrapper dies, `timeout` returns, and the script ends while the solver saves.
A second later the launcher told what was left, which cut short a save that a second SIGTERM can interrupt.

**Cause.** The script took the status of `timeout`, and the signal left no trace. The solver looked like a helper that a wrapper left behind when it finished in time, which must be told or the run never ends.

**Fix.** The launcher knows the solver: twice a second it notes which processes have attached, since a rank gives up its lock at `close` and saves afterwards.
If a process group has started a rank and lost its leader, it is waited for and not told, as in a terminal. Helpers are told as before.

**What is left.** A program that never attaches, or attaches and closes within half a second, still counts as a helper. To avoid that, put `timeout` straight before it, or `exec` it in the wrapper.

**Weighed, and not built.** Sparing every such group would hang on helpers. An idle witness in each group would see the signal, but can't join the sessions that MPICH makes for its ranks.

**Cost.** A solver that a timed wrapper leaves running in the background runs on until it ends or is asked to.

**Tests.** `test_a_rank_that_has_closed_saves_after_an_inner_time_limit` in `tests/found/test_scripts_and_solvers_take_turns.py` failed before, and passes.
In `tests/found/test_signals_that_others_pass_on.py`, the case that doesn't attach is expected to fail.
