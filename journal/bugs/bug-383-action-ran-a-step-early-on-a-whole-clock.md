# Bug 383: with a clock in whole seconds, an action ran a step before its moment

State: fixed

Found by a model, comparing this release with 8e7a9b2. The fix of bug 313 caused it. In a run's tenth year, an action for 00:01 ran at midnight.

**Cause.** Any time that fits in a float32 got that type's allowance for rounding, and a float64 clock's round times fit too.

**Fix.** The allowance needs a sign that the time was rounded: a fraction, and more than ten decimal digits, as in 0.699999988079071. Whole times, and ones like 3650.125, get only a float64's.

Going by the time's type was considered. It is lost on the way from C or Fortran and in `float(t)`, and ranks that gave different types would run an action at different steps.

**Test.** `tests/rank/commands/test_schedules.py`, which its finder saw fail, and `tests/rank/commands/test_moments_and_rounding.py`.

**Cost.** A float32 clock whose time falls short and is whole, as all are from 2^23 on, or has ten digits or fewer, runs the action at the next step, as 8e7a9b2 did.
A float64 clock in steps such as 1/1024 still can't be told from a float32's, so an action may come early by a thousandth of a step.
