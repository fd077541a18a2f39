# Bug 954: a film was flooded in the contours of a window that was asked for as float32

State: fixed

A model found it, testing the fix of bug 845. The contours held 5,000 m² for 508. Release cdf9a99a has it too.

**Cause.** Levels were rounded by the field's declared type, and this field was float64.

**Fix.** They are also rounded if the picture is float32.

**Test.** The last of `tests/export/test_contours.py`.

**Cost.** None.
