# Bug 149: `livesteer run` forced the solver to one thread

State: fixed

Found by a model, testing the operator's tools. A threaded solver's steps took 2.5 to 4.5 times as long, and status showed none of it.

**Cause.** The roles' thread settings were also put over the user's environment.

**Fix.** Only the roles and Saltmarsh get them.

**Test.** `test_the_solver_keeps_the_users_thread_counts`, in `tests/system/test_ending.py`.

**Cost.** A user who starts a rank on each core and sets no thread count gets BLAS's default, as under plain `mpiexec`.
