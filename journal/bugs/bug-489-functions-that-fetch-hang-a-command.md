# Bug 489: a command hung the solver if two fields' functions read a third from the object

State: fixed

A model found it when a test failed once with a `RecursionError` in a finalizer. Release 8e7a9b2 has it too.

**Cause.** With `water["depth"] = lambda: water["level"] - bed`, a command's fetch called the functions, whose fetch called them again. The `RecursionError` at the bottom counted as a function's failure, and the next call cleared it.
So one such function was called about 200 times and seemed to work. Two doubled the calls at each level, and never ended.

**Fix.** A fetch by a function that `follow` is calling doesn't call the functions again.

**Test.** `test_a_command_calls_functions_that_read_another_field_only_a_few_times` in `tests/rank/bindings/test_own_memory.py`, which failed before.
