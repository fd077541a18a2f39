# Bug 494: a scatter with 32-bit coordinates skipped a column and shifted the others

State: fixed

Found by a model, testing the clients, with values at the cells' corners, as in reanalyses at 0.1 degrees.

**Cause.** The box was worked out from 32-bit centres, and ranks allow only for 64-bit rounding where a cell's centre is between two elements.

**Fix.** That of [bug 492](bug-492-tiles-leave-a-seam.md) made the finder's script pass. But 140 of 1,958 random 32-bit cases still took the neighbouring element somewhere, since an array's outer edges need not be on the mesh's grid
when inner ones are. So an edge may also move to a fraction of a cell, down to a 48th, that suits the ratio of the two spacings. None of those cases is then wrong.

**Test.** `test_a_centre_between_two_elements_takes_the_second_though_coordinates_have_32_bits` in `tests/client/test_scatters_in_tiles.py`. All three cases failed before.

**Cost.** Where rounding is over 1% of a cell, the edge stays. That remainder is counted under bug 492.
