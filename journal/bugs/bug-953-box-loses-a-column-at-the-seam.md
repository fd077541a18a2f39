# Bug 953: a box that began on a cell's centre beyond the seam lost that column

State: fixed

A model found it, testing the fix of bug 842. On a globe from 0 to 360, a box from -0.5 summed and set 18 of its 27 cells. Release cdf9a99a has it too.

**Cause.** The check let a box pass either end by half a cell. But a box holds the centres on its low edge, and not those on its high one.

**Fix.** The two ends have their own margins.

**Test.** `test_a_box_that_begins_on_a_centre_beyond_the_seam_is_refused`, in `tests/views/test_reprojection.py`.

**Cost.** None.
