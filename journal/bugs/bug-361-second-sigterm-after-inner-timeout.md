# Bug 361: a solver gets a second SIGTERM if its job script ends after an inner `timeout`

State: fixed. Scripts now go outside `livesteer run`: see [the rule](../launch-signals.md). The rest of this page is about the earlier design.

Found by a model, trying to break the fix of bug 346. A job script runs `timeout 1h wrapper.sh`, and the wrapper runs the solver without `exec`. At the limit the wrapper dies, `timeout` returns, and the script ends while the solver saves.
A second later the launcher tells what is left, which cuts short a save that a second SIGTERM can interrupt.

**Cause.** The script took the status of `timeout`, and the signal left no trace. The solver looks like a helper that a wrapper left behind when it finished in time, which must be told or the run never ends.

**Weighed, and not built.** Sparing every orphan in a process group of its own would hang on those helpers. Holding the solver, as for [bug 353](bug-353-trap-and-launcher-both-signal.md), needs to know when the signal will come.

**To avoid it,** put `timeout` straight before the solver, or `exec` the solver in the wrapper, or `exec timeout`.

**Tried, and undone.** The launcher noted twice a second which processes had attached, and waited for any process group that had started a rank and lost its leader.
That saved ranks, though not programs that never attach. But a group can lose its leader with no signal, and then `run` never ended: [bug 460](bug-460-leaderless-group-hangs-run.md).

**Fix.** That undoing traded a hang for a lost save, so a narrower rule came back. When a rank attaches, the launcher notes each `timeout` above it, and later waits for that one's group, and no other.

**Cost.** A rank that a wrapper leaves running in the background, within its time, looks the same. It runs on until it ends or `run` is signalled.

**What is left.** A program that never attaches, or whose time runs out within half a second of attaching.

**Test.** `test_a_rank_that_has_closed_saves_after_an_inner_time_limit` in `tests/found/test_scripts_and_solvers_take_turns.py` failed before, and passes.
`test_a_solver_saves_though_its_script_ends_after_an_inner_time_limit` in `tests/found/test_signals_that_others_pass_on.py` is expected to fail.
