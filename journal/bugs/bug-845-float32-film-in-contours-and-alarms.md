# Bug 845: a float32 film counted as flooded in contours and alarms

State: fixed

Found by a model, testing the fix of [bug 904](bug-904-float32-condition-depends-on-spelling.md). With a film of 0.001 m, the contour at 0.001 held 5,000 m² for 500, and an alarm above 0.001 fired at once.

**Cause.** Only expressions rounded the number as the field's values are.

**Fix.** Levels and limits are rounded in the same way if the field is declared as float32. An alarm's order says so, so those that were logged before run as they did.
The first try went by the type of the picture's array. Its unit test passed and the real run failed, since replies hold float64.

**Tests.** `tests/past/test_float32_limits.py`, and the last of `tests/export/test_contours.py`.

**Cost.** One rounding for each test of such an alarm. [Some spellings are left](bug-846-float32-film-in-other-spellings.md).
