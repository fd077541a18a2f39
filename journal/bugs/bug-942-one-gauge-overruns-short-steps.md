# Bug 942: one gauge passes the budget at steps of 2 ms

State: open

A model found it, testing release cdf9a99a. One gauge added 6 to 12%, though it lost about half of its steps.

**Cause.** With an order in force, every boundary takes the slow path, and the steps that are left out count as upkeep. Thinning can't save that. `OrdersPace.settle` then assures orders of all that upkeep leaves, up to half of the budget. That keeps no margin, and is never under a quarter of the budget.
Orders may also run ahead at first. In the simulator, gauges that later settled at 4.6% added 5.5 to 7.3% for their first 10 to 20 s.

**Fix.** None was tried.

**Test.** `tests/simulator/test_overruns.py` adds 5.2% after that start, and still 5.1% after a minute. It gives the slow path 80 µs, which makes upkeep 2.6%; the real runs had 2.4 to 4.1. With 70 µs it settles at 4.8%.
A fix that makes the path cheaper must change that figure too. Real runs also add time that the status doesn't show, which the test lacks.
