# Bug 943: the time for which a node is stopped is charged to steering

State: open

A model found it, testing release cdf9a99a. One node of two was stopped for half of the time, in spells of about 15 ms. Only 11 to 54% of everybody's queries were served. A process that took its cores in the same spells starved nobody.

**Cause.** `held_s` is wall time, less waits for a core and stolen time. A stop is neither, so it counts as a call that blocks. The leaps recur, so the controller excuses only the first, and takes the rest for the price of queries.

**Tried.** The finder put CPU time in place of `held_s`, and all queries were served. But a field whose function sleeps for 2 ms then added 35%, with a status of 2.7.
Not tried: counting blocked time only inside the solver's own functions.

**Test.** `tests/budget/test_stops.py` stops a process for 0.5 s inside a timed call, and all of that is charged. It uses the real clocks, since the simulator replaces the one at fault. It shows the charge, and not the refusals.
