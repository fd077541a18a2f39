# Bug 314: a C or Fortran command could not have an argument named `lambda`

State: fixed

Found by a model, testing compiled solvers. Declaring it failed, as it did for `from` and `in`.

**Cause.** The binding describes a command by a Python signature, whose parameters refuse keywords.

**Fix.** A subclass of the parameter answers to the name that was given.

**Test.** `test_a_command_in_c_may_call_its_argument_anything`, in `tests/embed/test_declarations.py`, which failed before.
