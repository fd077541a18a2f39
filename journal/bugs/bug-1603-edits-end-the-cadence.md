# Bug 1603: edits of lent arrays set the cadence back to 1

State: fixed

A model found it in a tuned run that answered at boundaries. Its cadence fell back 20 times in 130 s, and 20 to 49% of the queries were served.

**Cause.** An edit of an array that the last lasting frame names makes a copy. That was booked as `frames`, and any such time was taken to mean that every step is steered.

**Fix.** While the ranks answer, those copies are upkeep.

**Test.** `test_edits_of_arrays_that_only_lasting_frames_name_do_not_end_the_cadence` in `tests/simulator/test_long_gaps.py`. A microsecond of edits a step took the added time to 12.1% before.

**Cost.** None.
