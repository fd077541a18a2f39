# Bug 1604: one stall ended frames for minutes

State: fixed

A model found it with a stall of 40 ms in one rank's third frame. The median wait was 660 ms in place of under 10 for as long as the runs lasted, with a status of 1.5%.

**Cause.** The third frame's time was believed outright. Only frames corrected that price, and it kept them from being made.

**Fix.** The first price is the lesser of the second and third frames' times. In each period with no frame, the price falls a quarter of the way to the median of the last 32 times.

**What failed, and what is left.** The finder's patch fell towards the least time of the whole run. By reading, a solver whose mesh had grown would then have tried frames again for ever, so only recent times count. The first fix still took the least of those, and of the first three. That broke `test_looks_that_take_long_are_spaced_as_far_as_the_budget_needs`, adding 219% to the step: the first frame, and one that follows answers, are not charged for fetching the arrays, so a single reading can be far too low as well. A spell that begins in a run's first dozen frames is still believed.

**Test.** Four tests of prices in `tests/budget/test_stalls.py`.

**Cost.** A solver whose frames have really just grown dear tries them again, until 17 have been timed.
