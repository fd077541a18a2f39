# Bug 72: A `deleted` command still had its effects

State: fixed

Two models found it, testing commands and solvers: a scheduled `stop` on a deleted object stopped the run. Effects must be alike on all ranks, and a rank
without the object couldn't tell whether another had it, so it always gave them.

The first command for an object now has the ranks find out that it exists. After that only `delete` can remove it, and all ranks call that, so they know
without asking. A `deleted` command has no effects, not even "applied".

`test_a_command_whose_object_is_deleted_has_no_effects` in `tests/races/test_agreement.py` fails on the old code, and both scripts pass. It costs one reduction for each object in an attempt.
