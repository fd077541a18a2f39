# Bug 2056: a solver that leaves only its arrays stale at the last step shows old values

State: open

[The project's records](../steps-and-checkpoints.md#looking-at-the-last-step) admitted it. The solver sets its rows `if looking or last`, and fills its array only `if looking`. The reply for step 40 had the value of step 34.

**Cause.** After a false `looking`, the last step is kept if the solver repeats the calls that it makes after a true one. Filling an array is no call.

**Tried.** I made the ranks never keep a last step at which `looking` was read as false. That cured it, and failed six tests of sound solvers, which lost their last step: five in `tests/rank/boundary/test_refreshes.py` and one in `tests/races/test_endings.py`.
The manual of 0.3.0 says that `looking or last` works, and Fortran may evaluate both sides of `last .or. looking()`. So the change takes the result from programs that follow the manual, to protect one that doesn't. I undid it.

**Why no rule serves both.** Take a sound solver with the same calls, whose field has not changed since it was last looked at. Its calls and its bytes are those of the stale one.

The checking mode warns whenever `looking` is read at the last step. It gives a sound solver the same answers. `on_access` has no such contract.

**Test.** `test_a_last_step_whose_arrays_are_stale_is_not_shown`, in `tests/races/test_broken_contracts.py`, is expected to fail.
