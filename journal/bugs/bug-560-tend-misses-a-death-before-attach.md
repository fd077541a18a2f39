# Bug 560: a rank that died before its first step, while the others hung, was not noticed

State: partly fixed

Shown by a model, testing as an operator. One of two ranks exited with 7 before `MPI_Init`, MPICH's `mpiexec` waited for the other, and no restart came.

**Cause.** Restarts went by the status, which said `waiting` until a step was published. Before `attach`, no agent knows of a rank at all.

**Fix.** The status says `dead` once an attached rank has died, step or no step. Until a rank attaches, `run --ranks` reads the statuses that its keepers report.

If `tend`'s command is itself `mpiexec`, it counts the ranks on its own host until one attaches. Fewer than the launcher has told them of, for 3 s, is a death.

**What stays.** A rank on another host, or under an `mpiexec` in a script. No process of ours knows of the first. The second may belong to a program that the script runs before the solver, whose ranks may well end one by one.
Seen from outside, the survivors are a solver that is slow to read its input, so any limit on the time to attach would end some that work. `tend` says what it waits for after 30 s.

**Tests.** In `tests/launch/test_restarts.py`, and `test_a_death_before_attach_is_noticed_while_the_launcher_waits`, in `tests/launch/test_tending.py`, whose case with a script is expected to fail.
