# Bug 974: a test of the console's readout failed now and then

State: fixed

CI found it. The fault was the test's.

**Cause.** The test waited for an exact readout, and then read it again. A map that nobody points at is fetched with a tolerance, so one that was on its way as the pointer came could be shown between the two readings. The console marks its values with `≈` and the tolerance, which is right. A record of every change to the readout showed exact, rounded, exact in 3 of 14 first hovers.

**Fix.** The test checks the reading that ended its wait. Its 40 places and its assertion are the same. A test of triangles, in `tests/console/test_cells.py`, also read twice, and now reads once.

**Test.** `test_the_readout_has_the_value_of_the_place_that_it_names`, in `tests/console/test_values.py`.

**Cost.** None.
