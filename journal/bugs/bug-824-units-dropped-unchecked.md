# Bug 824: a stated unit was dropped unchecked

State: fixed

Found by a model, testing release cdf9a99a. A scatter's `extent` in feet, a window's `tolerance` in mm, and contours' levels and tiles' limits in cm were all taken as metres.

**Cause.** `check_unit` passed if the simulation's side was silent, and these arguments declared no unit.

**Fix.** A unit that can't be compared is refused, so an argument that is forgotten now fails safe. These four, and a scatter's `at`, are compared with the mesh's unit or the field's.
A model that has only parameters can give `time_unit` to `parameters`.

**Tests.** `tests/client/test_nothing_dropped.py`, which failed before.

**Cost.** A solver that declares no unit must add it, or its users must take the unit off their numbers.
