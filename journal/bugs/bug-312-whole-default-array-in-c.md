# Bug 312: in C and Fortran an array with a default of whole numbers refused fractions

State: fixed

Found by a model, testing the fix of bug 78, which caused it. `default = [0, 0, -10]` made an array of int64, so a client's -9.81 was rejected.

**Cause.** The binding made only single numbers into floats, though it gives the solver every array as doubles.

**Fix.** It does so for the numbers in an array's default too, for parameters and for commands' arguments.

**Test.** `test_a_number_in_c_is_a_float_unless_it_is_declared_otherwise`, in `tests/embed/test_declarations.py`, which failed before.

**Cost.** A client that reads such a parameter gets floats.
