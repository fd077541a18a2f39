# Bug 40: a repeat or a `void` was refused while the step was stuck

State: fixed

The project's own notes admitted it, and a model that tested commands showed it. With the step stuck and many commands open, a repeat of a
logged command got `overloaded`. So did a `void`, so the client could neither learn its fate nor withdraw it.

Every request waited for the budget to pay for one more command, though these two give the ranks nothing to do.

A number that the log has answered now goes straight to it. So does a `void`, unless that caller has commands waiting, which must go first.

`test_a_repeat_and_a_void_are_answered_while_the_step_is_stuck` in `tests/log/test_repeats.py` failed without the fix, and passes with it.
