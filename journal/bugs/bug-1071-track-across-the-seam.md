# Bug 1071: a track of a box across a globe's seam lacked part of it

State: fixed

A model had noted it as a lead. Release cdf9a99a has it too.

**How.** On a mesh from 0 to 360, a track from -20 to 20 was accepted. So was an alarm on that window, which could never test the western half.

**Cause.** A window may reach beyond the domain, since it shows at once what is missing.

**Fix.** Both are refused, as a sum over that box is.

**Test.** `test_a_track_or_an_alarm_on_a_box_across_the_seam_is_refused`, in `tests/past/test_owed.py`.

**Cost.** Give a polygon, or two boxes.
