# Bug 442: `pkill -f solver.py` gave the solver two SIGTERMs

State: fixed

Suspected by a model, testing launchers, and then repeated. The second signal cut the save short.

**Cause.** The launcher's command line held the solver's, so it matched too, and passed its copy on.

**Fix.** `run` blanks the command out of its own command line. Giving the sentinel those words was rejected: `pkill -f job.sh` would then count as a signal to the whole job, and the solver would never be told.

**Test.** `test_a_solver_that_is_signalled_by_name_is_told_once` in `tests/found/test_scripts_and_solvers_take_turns.py` failed before, and passes.

**Cost.** `ps` shows the command only on the solver's own line. `mpiexec` and other wrappers still match, as they do without Livesteer.
