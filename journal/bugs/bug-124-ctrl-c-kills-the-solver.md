# Bug 124: Ctrl-C killed the solver unsaved under `sh -c`, or behind `tee`

State: fixed

Found by a model, testing the operator's tools. Under the manual's own `sh -c`, the solver never saw the signal, and the exit status was 0.
Behind `tee`, it was killed 3 s into saving.

**Cause.** One pid was signalled, and its group was killed when it ended. An echo to a closed pipe raised, and tore the cluster down.

**Fix.** Signals go to the processes that handle them, all are waited for, and output can't raise. [launch-ending](../launch-ending.md) has the design.

**Tests.** In `tests/system/test_ending.py`: `test_signals_reach_a_solver_behind_a_shell_and_it_is_waited_for` and
`test_a_closed_output_does_not_cut_the_last_checkpoint_short`.

**Cost.** A few threads in the launcher, and a second's wait if the solver leaves a process behind.
