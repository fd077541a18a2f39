# Bug 269: a script's background `mpiexec` or gfortran solver was killed unsaved

State: fixed

Found by a model, testing the fixes of bugs 227 and 228, which caused it.

**Cause.** A background command was known only by the SIGQUIT that it ignores, and MPICH's launcher and gfortran's library both handle that signal. So they were taken to be in the way of the script's trap.

**Fix.** The simulation's input is now an empty pipe, so that the `/dev/null` which `&` gives a command is a second sign. `mpiexec ... < deck &` has neither sign, and is still misjudged.

**Test.** `test_a_script_may_stop_its_background_solver_with_a_file`, in `tests/found/test_scripts_that_clean_up_or_use_ampersand.py`.

**Cost.** None.
