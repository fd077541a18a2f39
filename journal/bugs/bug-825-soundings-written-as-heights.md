# Bug 825: soundings were written as heights

State: fixed

Found by a model, testing release cdf9a99a. Depths of 12 m below NAVD88 became a bed at +12 m.

**Cause.** `crs.heights` gave the datum and the unit, and not the direction. The attribute `positive` was read only on a z coordinate.

**Fix.** Values that count the other way than the mesh are refused, whether their system, `positive` or standard name says so. A mesh counts upwards unless its system has an axis of depth.

**Test.** `test_depths_are_not_written_as_heights` in `tests/client/test_nothing_dropped.py`, which failed before.

**Cost.** A field can't declare its own direction. So depths that are meant for a field of depths must have those attributes removed.
