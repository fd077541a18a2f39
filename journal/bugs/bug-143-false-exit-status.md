# Bug 143: `livesteer run` exited with 0 after a failed save, or having run nothing

State: fixed

Found by a model, testing the operator's tools.

**Cause.** MPICH ORs its ranks' statuses, so 143 hid 1. And ranks were started through `env`, which took `dt=0.1/model` for a variable.

**Fix.** Each rank runs under a small shell, described in [launch-ending](../launch-ending.md).

**Tests.** In `tests/system/test_ending.py`: `test_one_ranks_status_does_not_hide_anothers_failure` and
`test_a_program_whose_path_looks_like_a_variable_is_run`.

**Cost.** One idle `sh` for each local rank.
