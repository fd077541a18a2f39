# Bug 837: usual spellings of units became dimensionless in yt

State: fixed

Found by a model, testing release cdf9a99a, with `m^3/s`, `m.s-1` and `degree_C`.

**Cause.** yt's parser knows none of these, and a unit that it can't read is given as dimensionless.

**Fix.** They are respelled first. A unit that yt has no name for is still dimensionless.

**Test.** `tests/export/test_yt_units.py`, which failed before.

**Cost.** None.
